package io.cedarline.queue.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.file.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;

/**
 * Divides a topic's events by the run of the queue that appended them. A queue that returns to
 * earlier files uses offsets again, but no epoch id. One thread at a time calls {@link
 * #beginEpoch}; any thread may read.
 *
 * <pre>
 * File = CRC-32C of the rest (int32), version (1 byte), count (varint), {id (int64), first offset (varint)}*
 * </pre>
 */
public final class EpochFile {
  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "epochs";

  /** The id of offset 0, and of the events that a queue without epochs appended first. */
  private static final long INITIAL_ID = 0;

  private record Epoch(long id, long firstOffset) {}

  private final Path directory;
  private volatile List<Epoch> epochs;
  private boolean hasBegunEpoch;

  EpochFile(Path directory) throws IOException {
    this.directory = directory;
    Path file = directory.resolve(FILE_NAME);
    epochs = Files.exists(file) ? readEpochs(file) : List.of(new Epoch(INITIAL_ID, 0));
  }

  private static List<Epoch> readEpochs(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    byte[] content = Arrays.copyOfRange(bytes, Math.min(Integer.BYTES, bytes.length), bytes.length);
    if (content.length == 0
        || ByteBuffer.wrap(bytes).getInt() != RecordFile.computeChecksum(0, content)) {
      throw new CorruptDataException(
          "[%s] is damaged; delete it, after which the queue refuses the tokens of its readers"
              .formatted(file));
    }
    BinaryReader input = new BinaryReader(content);
    input.expectVersion("[" + file + "]", FORMAT_VERSION);
    return input.readList(in -> new Epoch(in.readLong(), in.readVarLong()));
  }

  /** Durably begins this run's epoch at {@code nextOffset}, unless it has begun. */
  void beginEpoch(long nextOffset) throws IOException {
    if (hasBegunEpoch) {
      return;
    }
    List<Epoch> updated = new ArrayList<>(epochs);
    updated.removeIf(epoch -> epoch.firstOffset >= nextOffset);
    updated.add(new Epoch(new SecureRandom().nextLong(1, Long.MAX_VALUE), nextOffset));
    byte[] content =
        new BinaryWriter()
            .writeByte(FORMAT_VERSION)
            .writeList(
                updated, (epoch, out) -> out.writeLong(epoch.id).writeVarLong(epoch.firstOffset))
            .toByteArray();
    byte[] bytes =
        ByteBuffer.allocate(Integer.BYTES + content.length)
            .putInt(RecordFile.computeChecksum(0, content))
            .put(content)
            .array();
    Path temporary = directory.resolve(FILE_NAME + ".new");
    Files.write(temporary, bytes, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    Files.move(temporary, directory.resolve(FILE_NAME), ATOMIC_MOVE);
    Directories.syncDirectory(directory);
    epochs = List.copyOf(updated);
    hasBegunEpoch = true;
  }

  /** Returns the epoch id of the event before {@code offset}, which must be within the log. */
  public long findId(long offset) {
    return epochs.reversed().stream()
        .filter(epoch -> epoch.firstOffset < offset)
        .mapToLong(Epoch::id)
        .findFirst()
        .orElse(INITIAL_ID);
  }

  /** Returns the offset after the last event of epoch {@code id}, if this log has that epoch. */
  public OptionalLong findEnd(long id, long nextOffset) {
    List<Epoch> remainder = epochs.stream().dropWhile(epoch -> epoch.id != id).toList();
    return remainder.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(
            remainder.size() == 1
                ? nextOffset
                : Math.min(nextOffset, remainder.get(1).firstOffset));
  }
}
