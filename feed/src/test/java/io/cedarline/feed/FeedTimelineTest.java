package io.cedarline.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import io.cedarline.shard.consumer.RefusedCursor;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events 5 to 9 are of epoch 1000, and 10 to 19 of epoch 3000. The shard has lost epoch 2000. */
class FeedTimelineTest {
  private static final UUID SINK = new UUID(1, 1);
  private static final UUID REFUSED_SINK = new UUID(2, 2);
  private static final Epochs FIRST_EPOCH = Epochs.EMPTY.beginEpoch(1000, 0);
  private static final FeedTimeline TIMELINE =
      new FeedTimeline(
          HashRange.ALL.divide(2).getFirst(),
          5,
          20,
          FIRST_EPOCH.beginEpoch(3000, 10),
          CursorLimit.NONE
              .withTokens(true, 7)
              .withRefusedCursor(
                  REFUSED_SINK, new RefusedCursor(REFUSED_SINK, createPositions(17), 10)),
          ReadStarts.EMPTY);

  private static RangePositions createPositions(long value) {
    return RangePositions.of(HashRange.ALL, value);
  }

  private static BatchResult createResult(long position, long epochId) {
    long token = Epochs.EMPTY.beginEpoch(epochId, 0).computeToken(position);
    return new BatchResult(false, createPositions(position), createPositions(token));
  }

  @ParameterizedTest
  @CsvSource({
    "10, 1000, false",
    "20, 3000, false",
    "30, 3000, false",
    "30, 4000, false",
    "11, 1000, true",
    "15, 2000, true",
    "20, 4000, true",
    "30, 1000, true",
    "30, 2000, true"
  })
  void refusesExactlyThePositionsOfOtherTimelines(long position, long epochId, boolean isRefused) {
    assertThat(TIMELINE.refusesCursor(createPositions(position), createPositions(epochId)))
        .isEqualTo(isRefused);
    assertThat(TIMELINE.refusesSink(SINK, createResult(position, epochId))).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "7, false", "8, true"})
  void tokenIsRequiredWhereEveryBatchHadOne(long position, boolean isRefused) {
    assertThat(
            TIMELINE.refusesSink(
                SINK, new BatchResult(false, createPositions(position), RangePositions.EMPTY)))
        .isEqualTo(isRefused);
  }

  @Test
  void refusedSinkStaysRefusedUnlessItsTokenIsCorrect() {
    BatchResult tokenlessResult = new BatchResult(false, createPositions(17));

    assertThat(TIMELINE.refusesSink(REFUSED_SINK, tokenlessResult)).isTrue();
    assertThat(TIMELINE.refusesSink(SINK, tokenlessResult)).isFalse();
    assertThat(TIMELINE.refusesSink(REFUSED_SINK, createResult(17, 3000))).isFalse();
  }

  @Test
  void epochIdExceedsThatOfALostEpochAndRisesDespiteAClockStep() {
    Random random = new Random(1);
    long nowMillis = 1_800_000_000_000L;
    long lostId = FIRST_EPOCH.generateId(nowMillis, random);
    long nextId = FIRST_EPOCH.generateId(nowMillis + 1000, random);

    assertThat(nextId).isGreaterThan(lostId);
    assertThat(FIRST_EPOCH.beginEpoch(nextId, 10).generateId(0, random)).isGreaterThan(nextId);
  }

  @Test
  void decodesOnlyItsCompleteText() {
    String text = TIMELINE.encode();

    assertThat(FeedTimeline.decode(text)).isEqualTo(TIMELINE);
    assertThatThrownBy(() -> FeedTimeline.decode(text.substring(0, 16)))
        .hasMessageContaining("invalid [timelines]");
  }

  @Test
  void refusedSinkIsRecognizedAtANewAddressWhileTheLimitIsActive() {
    FeedTimeline timeline =
        new FeedTimeline(
            TIMELINE.range(),
            5,
            20,
            TIMELINE.epochs(),
            TIMELINE.cursorLimit().withMaxPosition(10),
            ReadStarts.EMPTY);

    assertThat(timeline.refusesSink(SINK, new BatchResult(false, createPositions(17)))).isTrue();
    assertThat(timeline.refusesSink(SINK, new BatchResult(false, createPositions(20)))).isFalse();
  }
}
