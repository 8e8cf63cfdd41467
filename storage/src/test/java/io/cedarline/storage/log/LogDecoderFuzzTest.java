package io.cedarline.storage.log;

import static io.cedarline.common.codec.MessageDamage.damageMessage;
import static io.cedarline.storage.log.LogFixture.DIRECTORY;
import static io.cedarline.storage.log.LogFixture.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Mutated input is decoded or rejected with {@link CorruptDataException}, and nothing else. */
final class LogDecoderFuzzTest {
  private static final int TRIAL_COUNT = 20_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final LogFixture fixture = new LogFixture(1);
  private final LogDirectory directory = new LogDirectory(fixture.disk, DIRECTORY);
  private Manifest manifest;

  @BeforeEach
  void writeManifest() {
    fixture.openStore();
    fixture.appendEntries(fixture.createGroup(SHARD), 80);
    fixture.scheduler.awaitResult(fixture.store.forkGroup(SHARD, 70, HardState.INITIAL));
    fixture.restartProcess();
    manifest = directory.getManifestFile().read();
  }

  private void fuzz(byte[] original, Consumer<byte[]> decoder) {
    decoder.accept(original);
    int rejectedCount = 0;
    for (int trial = 0; trial < TRIAL_COUNT; trial++) {
      try {
        decoder.accept(damageMessage(original, random));
      } catch (CorruptDataException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(TRIAL_COUNT / 10);
  }

  @Test
  void manifestDecoderRejectsMalformedInput() {
    fuzz(Manifest.CODEC.encode(manifest), Manifest.CODEC::decode);
  }

  @Test
  void recordDecoderRejectsMalformedInput() {
    Codec<List<LogRecord>> codec = new Codec<>(LogRecord::write, LogRecord::read).toListCodec();
    List<LogEntry> entries =
        List.of(
            LogFixture.createEntry(1, 1, 5),
            new LogEntry(1, 2, new LogEntry.MembershipChange(LogFixture.MEMBERSHIP)));
    List<LogRecord> records =
        List.of(
            new LogRecord.Put(manifest.groups().getFirst(), manifest.segments()),
            new LogRecord.Append(SHARD, new HardState(1, LogFixture.REPLICA, true), entries),
            new LogRecord.Trim(SHARD, 2),
            new LogRecord.Fork(SHARD, 2, HardState.INITIAL),
            new LogRecord.Delete(SHARD));
    fuzz(codec.encode(records), codec::decode);
  }

  @Test
  void segmentReaderReturnsTheOriginalEntriesOrFails() {
    SegmentInfo info = manifest.segments().getFirst();
    SegmentFile segment = directory.getSegmentFile(info.id());
    List<LogEntry> expected = readSegment(segment, info);
    try (DiskFile file = fixture.disk.open(segment.path())) {
      fuzz(
          file.read(0, (int) file.getSize()),
          bytes -> {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(bytes));
            assertThat(readSegment(segment, info)).isEqualTo(expected);
          });
    }
  }

  private static List<LogEntry> readSegment(SegmentFile segment, SegmentInfo info) {
    EntryCollector collector = new EntryCollector(info.firstIndex(), Long.MAX_VALUE);
    segment.read(info, info.lastIndex(), collector);
    return collector.getEntries();
  }
}
