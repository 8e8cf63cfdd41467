package io.cedarline.feed.pull;

import static io.cedarline.feed.TestConsumers.createConsumer;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FeedTimeline;
import io.cedarline.feed.FormerCursors;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.LongFunction;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class FeedCursorTest {
  private static final List<HashRange> QUARTERS = HashRange.ALL.divide(4);
  private static final ConsumerConfig CONSUMER =
      createConsumer(new UUID(1, 1), new UUID(2, 2), false);
  private static final FeedCursor CURSOR =
      new FeedCursor(
          HashRange.ALL,
          RangePositions.of(QUARTERS.get(0), 5)
              .mergeByMaximum(RangePositions.of(QUARTERS.get(2), 1L << 40)),
          RangePositions.of(QUARTERS.get(2), Long.MAX_VALUE - 1));
  private static final String TEXT = CURSOR.encode(CONSUMER);

  private static void assertRefused(String text) {
    assertThatExceptionOfType(CedarlineException.class)
        .isThrownBy(() -> FeedCursor.decode(text, CONSUMER))
        .extracting(CedarlineException::getType)
        .isEqualTo(FeedErrors.INVALID_CURSOR);
  }

  @Test
  void roundTripsWithGaps() {
    assertThat(FeedCursor.decode(TEXT, CONSUMER)).isEqualTo(CURSOR);
  }

  @Test
  void refusesEveryTruncationAndEveryFlippedBit() {
    for (int length = 0; length < TEXT.length(); length++) {
      assertRefused(TEXT.substring(0, length));
    }
    byte[] bytes = Base64.getUrlDecoder().decode(TEXT);
    for (int bit = 0; bit < bytes.length * 8; bit++) {
      byte[] modified = bytes.clone();
      modified[bit / 8] ^= (byte) (1 << (bit % 8));
      assertRefused(Base64.getUrlEncoder().encodeToString(modified));
    }
  }

  @Test
  void refusesAnotherConsumersCursorAndOneSignedWithAnotherKey() {
    String foreign = CURSOR.encode(createConsumer(new UUID(9, 9), CONSUMER.cursorKey(), false));
    assertThatThrownBy(() -> FeedCursor.decode(foreign, CONSUMER))
        .hasMessageContaining("another consumer");
    assertRefused(CURSOR.encode(createConsumer(CONSUMER.uuid(), new UUID(9, 9), false)));
  }

  @Property(seed = "1")
  void refusesArbitraryInput(@ForAll String text, @ForAll byte[] bytes) {
    assertRefused(text);
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    assertRefused(encoded);
    assertRefused(TEXT.substring(0, 44) + encoded);
  }

  @Test
  void narrowsToASliceButNeverWidens() {
    FeedCursor slice = CURSOR.restrictTo(QUARTERS.get(0));
    assertThat(slice.positions()).isEqualTo(RangePositions.of(QUARTERS.get(0), 5));
    assertThatThrownBy(() -> slice.restrictTo(QUARTERS.get(1))).hasMessageContaining("[slice]");
  }

  /** At the backup, only the first quarter was committed, at 10. Read 7 had started there at 3. */
  private static ConsumerConfig createRestoredConsumer() {
    ReadStarts starts =
        new ReadStarts(List.of(new ReadStarts.Entry(7, RangePositions.of(QUARTERS.getFirst(), 3))));
    FeedTimeline timeline =
        new FeedTimeline(
            HashRange.ALL, 0, 20, Epochs.EMPTY.beginEpoch(1000, 0), CursorLimit.NONE, starts);
    return createConsumer(new UUID(9, 9), new UUID(8, 8), false)
        .withFormerFeeds(
            List.of(
                new ConsumerConfig.KeyedFeed(
                    CONSUMER.toFeedId(),
                    CONSUMER.cursorKey(),
                    RangePositions.of(QUARTERS.getFirst(), 10),
                    List.of(FeedTimeline.decode(timeline.encode())))));
  }

  @Test
  void formerCursorIsCheckedOnlyWithinTheSlice() {
    String text =
        new FeedCursor(
                HashRange.ALL,
                RangePositions.of(HashRange.ALL, 5),
                RangePositions.of(HashRange.ALL, 1000))
            .encode(CONSUMER);
    ConsumerConfig restored = createRestoredConsumer();

    assertThat(FeedCursor.decodeForRead(text, restored, QUARTERS.getLast()).scope())
        .isEqualTo(QUARTERS.getLast());
    assertThat(FeedCursor.decode(text, restored).positions()).isEqualTo(RangePositions.EMPTY);
    assertThatThrownBy(() -> FeedCursor.decodeForRead(text, restored, QUARTERS.getFirst()))
        .hasMessageContaining("were not restored");
  }

  @Test
  void gapOfAFormerCursorStandsForItsRecordedStart() {
    LongFunction<String> encoder =
        readId ->
            new FeedCursor(
                    HashRange.ALL,
                    RangePositions.of(QUARTERS.getLast(), 5),
                    RangePositions.of(QUARTERS.getLast(), 1000),
                    FormerCursors.EMPTY,
                    readId)
                .encode(CONSUMER);
    ConsumerConfig restored = createRestoredConsumer();

    assertThatThrownBy(() -> FeedCursor.decodeForRead(encoder.apply(7), restored, null))
        .hasMessageContaining("were not restored");
    assertThat(FeedCursor.decodeForRead(encoder.apply(8), restored, null).formerCursors().entries())
        .hasSize(1);
  }

  private static FeedCursor decodeAfter(Action action, String text, ConsumerConfig consumer) {
    return FeedCursor.decodeForRead(
        text, consumer.withResolution(new CursorResolution(action, RangePositions.EMPTY)), null);
  }

  @Test
  void gapWithoutAReadIdNeedsAnAdoption() {
    assertThatThrownBy(() -> FeedCursor.decodeForRead(TEXT, CONSUMER, null))
        .hasMessageContaining("[POST /_feed/audit/_resolve?action=adopt]");
    assertThat(FeedCursor.decodeForRead(TEXT, CONSUMER, QUARTERS.get(2)))
        .isEqualTo(CURSOR.restrictTo(QUARTERS.get(2)));
    assertThat(decodeAfter(Action.ADOPT, TEXT, CONSUMER).positions()).isEqualTo(CURSOR.positions());
  }

  @Test
  void formerCursorOfALaterOrMissingEpochSkipsEventsOnlyIfItIsAdopted() {
    ConsumerConfig restored = createRestoredConsumer();
    RangePositions positions = RangePositions.of(HashRange.ALL, 30);
    for (RangePositions epochIds :
        List.of(RangePositions.of(HashRange.ALL, 2000), RangePositions.EMPTY)) {
      String text = new FeedCursor(HashRange.ALL, positions, epochIds).encode(CONSUMER);

      assertThatThrownBy(() -> FeedCursor.decodeForRead(text, restored, null))
          .hasMessageContainingAll("action=adopt", "action=replay");
      assertThat(decodeAfter(Action.ADOPT, text, restored).formerCursors())
          .isEqualTo(FormerCursors.EMPTY.withCursor(CONSUMER.toFeedId(), positions));
      assertThat(decodeAfter(Action.REPLAY, text, restored).formerCursors())
          .isEqualTo(
              FormerCursors.EMPTY.withCursor(
                  CONSUMER.toFeedId(), RangePositions.of(HashRange.ALL, 0)));
    }
  }
}
