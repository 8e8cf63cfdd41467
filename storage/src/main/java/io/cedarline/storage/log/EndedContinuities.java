package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.DiskFullException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of this disk's last run under each of its earlier continuity ids. Layout: a list of
 * those pairs. Releases up to 0.4.0 ignore the file, so it lacks the ids that they have ended.
 */
final class EndedContinuities {
  private static final Logger LOGGER = LoggerFactory.getLogger(EndedContinuities.class);
  private static final int FORMAT_VERSION = 1;

  private EndedContinuities() {}

  /**
   * Stores {@code endedRun}, if any, as the last of its continuity id, and returns all last run
   * numbers. Call it before the manifest is replaced, which is the only other record of that run.
   */
  static Map<UUID, Long> recordEnd(LogDirectory directory, @Nullable Incarnation endedRun) {
    AtomicFile<Map<UUID, Long>> file =
        new AtomicFile<>(
            directory.disk(),
            directory.getEndedContinuitiesPath(),
            FORMAT_VERSION,
            new Codec<>(EndedContinuities::write, EndedContinuities::read));
    Map<UUID, Long> lastRunNumbers = new LinkedHashMap<>();
    try {
      if (file.exists()) {
        lastRunNumbers.putAll(file.read());
      }
    } catch (CorruptDataException e) {
      LOGGER.warn(
          "[{}] is damaged; only later runs are compared with those of peers", file.path(), e);
    }
    if (endedRun != null) {
      lastRunNumbers.put(endedRun.continuityId(), endedRun.number());
      try {
        file.write(lastRunNumbers);
      } catch (DiskFullException e) {
        // The node needs its peers to free space.
        LOGGER.warn("Cannot store [{}]: {}", file.path(), e.toString());
      }
    }
    return Map.copyOf(lastRunNumbers);
  }

  private static Map<UUID, Long> read(BinaryReader input) {
    Map<UUID, Long> lastRunNumbers = new LinkedHashMap<>();
    input
        .readList(each -> Map.entry(each.readUuid(), each.readVarLong()))
        .forEach(entry -> lastRunNumbers.put(entry.getKey(), entry.getValue()));
    return lastRunNumbers;
  }

  private static void write(Map<UUID, Long> lastRunNumbers, BinaryWriter output) {
    output.writeList(
        List.copyOf(lastRunNumbers.entrySet()),
        (entry, target) -> target.writeUuid(entry.getKey()).writeVarLong(entry.getValue()));
  }
}
