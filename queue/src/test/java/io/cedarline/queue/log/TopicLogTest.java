package io.cedarline.queue.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TopicLogTest {
  private static final FeedId FEED = new FeedId(new UUID(1, 1), new UUID(2, 2));
  private static final FeedId IDLE_FEED = new FeedId(new UUID(1, 1), new UUID(3, 3));
  private static final int CHECKPOINT_INTERVAL_BYTES = 2000;

  private final MemoryFile logFile = new MemoryFile();
  private final MemoryFile indexFile = new MemoryFile();

  /** Ends the process in the middle of a file operation, so that no error handler runs. */
  private static final class ProcessKilled extends RuntimeException {}

  private TopicLog openLog() throws IOException {
    return new TopicLog(logFile, indexFile, CHECKPOINT_INTERVAL_BYTES);
  }

  private static String formatEvent(long offset) {
    return "{\"offset\":" + offset + ",\"padding\":\"" + "x".repeat((int) (offset % 90)) + "\"}";
  }

  /** Moves the cursor to the new event count, so that a test can compare the two. */
  private static void appendEvents(TopicLog log, int eventCount) throws IOException {
    long end = log.getNextOffset() + eventCount;
    log.append(
        LongStream.range(log.getNextOffset(), end)
            .mapToObj(offset -> formatEvent(offset).getBytes(UTF_8))
            .toList(),
        Map.of(FEED, RangePositions.of(HashRange.ALL, end)),
        Map.of());
  }

  private static void assertRead(TopicLog log, long offset, int limit) throws IOException {
    assertThat(log.read(offset, limit, Integer.MAX_VALUE).stream().map(e -> new String(e, UTF_8)))
        .isEqualTo(
            LongStream.range(offset, Math.min(offset + limit, log.getNextOffset()))
                .mapToObj(TopicLogTest::formatEvent)
                .toList());
  }

  private static void assertCursorMatchesEvents(TopicLog log) throws IOException {
    RangePositions cursor = log.getCursors().getOrDefault(FEED, RangePositions.EMPTY);
    assertThat(cursor.findMinimum().orElse(0)).isEqualTo(log.getNextOffset());
    assertRead(log, 0, Integer.MAX_VALUE);
  }

  private void setFaultHook(MemoryFile.FaultHook hook) {
    logFile.setFaultHook(hook);
    indexFile.setFaultHook(hook);
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 200);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void visibleEventsAndTheirCursorSurviveKillsPowerLossAndFailedWrites(int seed)
      throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    MemoryFile.FaultHook faults =
        operation -> {
          int draw = random.nextInt(30);
          if (draw == 0) {
            throw new ProcessKilled();
          } else if (draw == 1) {
            throw new IOException(operation + " failed");
          }
        };
    long visibleCount = 0;
    for (int restart = 0; restart < 25; restart++) {
      setFaultHook(faults);
      TopicLog log = null;
      try {
        log = openLog();
        assertThat(log.getNextOffset()).isGreaterThanOrEqualTo(visibleCount);
        assertCursorMatchesEvents(log);
        assertRead(log, random.nextLong(log.getNextOffset() + 1), 3);
        appendUntilKilled(log, random);
      } catch (ProcessKilled | IOException _) {
        visibleCount = log == null ? visibleCount : log.getNextOffset();
      }
      if (random.nextBoolean()) {
        logFile.losePower(random);
        indexFile.losePower(random);
      }
    }
    assertThat(visibleCount).isPositive();
  }

  private static void appendUntilKilled(TopicLog log, SplittableRandom random) throws IOException {
    while (true) {
      try {
        appendEvents(log, random.nextInt(8));
      } catch (IOException _) {
        assertCursorMatchesEvents(log);
      }
    }
  }

  @Test
  void readersSeeNothingBeforeTheFsync() throws IOException {
    TopicLog log = openLog();
    logFile.setFaultHook(_ -> assertThat(log.read(0, 10, 1000)).isEmpty());
    appendEvents(log, 3);
    assertThat(log.read(0, 10, 1000)).hasSize(3);
  }

  @Test
  void readsStartAtAnyOffsetOfAnAppendThatSpansFrames() throws IOException {
    TopicLog log = openLog();
    appendEvents(log, 5000);
    appendEvents(log, 0);
    appendEvents(log, 2);
    for (int offset = 0; offset < 5010; offset += 7) {
      assertRead(log, offset, 9);
    }
    assertThat(log.read(0, 5000, 1)).hasSizeBetween(1, 1500);
  }

  @Test
  void restartScansOnlyTheTailAndKeepsOldCursors() throws IOException {
    TopicLog log = openLog();
    log.append(
        List.of(),
        Map.of(IDLE_FEED, RangePositions.of(HashRange.ALL, 7)),
        Map.of(IDLE_FEED, RangePositions.of(HashRange.ALL, 99)));
    for (int i = 0; i < 500; i++) {
      appendEvents(log, 4);
    }
    TopicLog reopened = openLog();
    assertThat(logFile.getReadByteCount()).isLessThan(2 * CHECKPOINT_INTERVAL_BYTES);
    assertThat(reopened.getCursors()).isEqualTo(log.getCursors()).containsKey(IDLE_FEED);
    assertThat(reopened.getTokens()).isEqualTo(log.getTokens()).containsKey(IDLE_FEED);
    assertCursorMatchesEvents(reopened);
  }

  @Test
  void deletedIndexIsRebuilt() throws IOException {
    TopicLog log = openLog();
    for (int i = 0; i < 50; i++) {
      appendEvents(log, 4);
    }
    indexFile.truncate(0);
    TopicLog reopened = openLog();
    assertThat(reopened.getNextOffset()).isEqualTo(200);
    assertRead(reopened, 133, 20);
  }

  @Test
  void everyFlippedBitInTheLogIsReportedAndNothingIsTruncated() throws IOException {
    TopicLog log = openLog();
    appendEvents(log, 2);
    appendEvents(log, 2);
    long size = logFile.getSize();
    for (int position = 0; position < size; position++) {
      logFile.flipBit(position);
      assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
      logFile.flipBit(position);
    }
    assertThat(openLog().getNextOffset()).isEqualTo(4);
  }

  @Test
  void unknownVersionIsRefusedBeforeTheIndexIsRebuilt() throws IOException {
    appendEvents(openLog(), 2);
    logFile.write(4, ByteBuffer.allocate(4).putInt(0, 99));
    indexFile.write(4, ByteBuffer.allocate(4).putInt(0, 99));
    int checksum = RecordFile.computeChecksum(0, indexFile.read(0, 32));
    indexFile.write(32, ByteBuffer.allocate(4).putInt(0, checksum));
    assertThatThrownBy(this::openLog).isInstanceOf(UnsupportedVersionException.class);

    indexFile.truncate(0);

    assertThatThrownBy(this::openLog).isInstanceOf(UnsupportedVersionException.class);
    assertThat(indexFile.getSize()).isZero();
  }

  @Test
  void damageBeforeTheCheckpointFailsOnlyReadsOfThatFrame() throws IOException {
    TopicLog log = openLog();
    for (int i = 0; i < 50; i++) {
      appendEvents(log, 4);
    }
    logFile.flipBit(30);
    TopicLog reopened = openLog();
    assertThatThrownBy(() -> reopened.read(0, 1, 1000)).isInstanceOf(CorruptDataException.class);
    assertRead(reopened, 4, 500);
    indexFile.truncate(0);
    assertThatThrownBy(this::openLog).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void flippedBitInTheIndexNeverYieldsAWrongEvent() throws IOException {
    TopicLog log = openLog();
    for (int i = 0; i < 20; i++) {
      appendEvents(log, 4);
    }
    for (int position = 0; position < indexFile.getSize(); position++) {
      indexFile.flipBit(position);
      for (int offset = 0; offset < 80; offset += 5) {
        try {
          assertRead(log, offset, 2);
        } catch (CorruptDataException e) {
          assertThat(e).hasMessageContaining("must be deleted");
        }
      }
      indexFile.flipBit(position);
    }
  }
}
