package io.cedarline.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedTimeline.EpochMatch;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events 5 to 9 are of epoch 1000, and 10 to 19 of epoch 3000. The shard has lost epoch 2000. */
class FeedTimelineTest {
  private static final Epochs FIRST_EPOCH = Epochs.EMPTY.beginEpoch(1000, 0);
  private static final FeedTimeline TIMELINE =
      new FeedTimeline(
          HashRange.ALL.divide(2).getFirst(),
          5,
          20,
          FIRST_EPOCH.beginEpoch(3000, 10),
          CursorLimit.NONE,
          ReadStarts.EMPTY);

  private static RangePositions createPositions(long value) {
    return RangePositions.of(HashRange.ALL, value);
  }

  @ParameterizedTest
  @CsvSource({
    "10, 1000, SAME",
    "20, 3000, SAME",
    "30, 3000, SAME",
    "30, 4000, LATER",
    "11, 1000, DIFFERENT",
    "15, 2000, DIFFERENT",
    "20, 4000, DIFFERENT",
    "30, 1000, DIFFERENT",
    "30, 2000, DIFFERENT"
  })
  void comparesTheEpochOfACursorOrAToken(long position, long epochId, EpochMatch expected) {
    RangePositions positions = createPositions(position);
    RangePositions tokens =
        createPositions(Epochs.EMPTY.beginEpoch(epochId, 0).computeToken(position));

    assertThat(TIMELINE.compareEpochs(positions, createPositions(epochId)))
        .containsExactly(expected);
    assertThat(TIMELINE.compareEpochs(positions, Epochs.extractIds(tokens, positions)))
        .containsExactly(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "5, false", "6, true", "8, true", "17, true", "30, true"})
  void epochIsRequiredAfterTheStart(long position, boolean isMissing) {
    assertThat(TIMELINE.compareEpochs(createPositions(position), RangePositions.EMPTY))
        .isEqualTo(isMissing ? Set.of(EpochMatch.MISSING) : Set.of());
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
}
