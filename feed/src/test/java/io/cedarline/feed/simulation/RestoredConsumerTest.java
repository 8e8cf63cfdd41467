package io.cedarline.feed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ConsumerConfig.KeyedFeed;
import io.cedarline.feed.FeedTimeline;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Push delivery after two restores, at each of which the consumer had acknowledged position 10. */
class RestoredConsumerTest {
  private static final KeyedFeed FIRST_FEED = createFeed(1);
  private static final KeyedFeed SECOND_FEED = createFeed(2);

  private final ModelCluster cluster = new ModelCluster(1, 2);

  private static KeyedFeed createFeed(int number) {
    UUID uuid = new UUID(9, number);
    return new KeyedFeed(
        new FeedId(uuid, uuid), uuid, RangePositions.of(HashRange.ALL, 10), List.of());
  }

  private ConsumerConfig addRestoredConsumer(String name) {
    ConsumerConfig consumer =
        cluster
            .addConsumer(name, true, Origin.CLIENT)
            .withFormerFeeds(List.of(FIRST_FEED, SECOND_FEED));
    cluster.updateConsumer(consumer);
    return consumer;
  }

  private void setCursor(KeyedFeed feed, HashRange range, long position) {
    cluster.sink.getTopic("pricing").editCursor(feed.id(), RangePositions.of(range, position));
  }

  private List<Boolean> listFailuresByShard(ConsumerConfig consumer) {
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    return cluster.getShards().stream()
        .map(shard -> cluster.getProgress(consumer, shard).stopped())
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 10", "10, 10", "12, 15"})
  void sinkWithoutAGapIsAccepted(long firstPosition, long secondPosition) {
    setCursor(FIRST_FEED, HashRange.ALL, firstPosition);
    setCursor(SECOND_FEED, HashRange.ALL, secondPosition);
    ConsumerConfig consumer = addRestoredConsumer("pricing");
    cluster.commitWrites(20);

    cluster.assertDeliveredExactly(consumer);
  }

  @ParameterizedTest
  @CsvSource({"10, 0", "10, 9", "9, 10", "0, 9"})
  void sinkWithAGapIsRefusedUntilItIsReplaced(long firstPosition, long secondPosition) {
    setCursor(FIRST_FEED, HashRange.ALL, firstPosition);
    setCursor(SECOND_FEED, HashRange.ALL, secondPosition);
    ConsumerConfig consumer = addRestoredConsumer("pricing");
    cluster.commitWrites(20);

    assertThat(listFailuresByShard(consumer)).containsExactly(true, true);
    assertThat(cluster.sink.getTopic("pricing").getEvents()).isEmpty();

    setCursor(FIRST_FEED, HashRange.ALL, 10);
    setCursor(SECOND_FEED, HashRange.ALL, 10);
    assertThat(listFailuresByShard(consumer)).containsExactly(false, false);
    cluster.assertDeliveredExactly(consumer);
  }

  @Test
  void allShardsRefuseASinkThatHasReceivedOnlyOne() {
    setCursor(SECOND_FEED, cluster.getShards().getFirst().range(), 10);

    assertThat(listFailuresByShard(addRestoredConsumer("pricing"))).containsExactly(true, true);
  }

  @Test
  void queriesOfASlowSinkDoNotDelayAFastSink() {
    cluster.addConsumer("fast", true, Origin.CLIENT);
    for (int i = 0; i < 32; i++) {
      cluster.sink.getTopic("slow-" + i).setRequestDelay(Duration.ofMillis(900));
      addRestoredConsumer("slow-" + i);
    }

    for (int eventCount = 1; eventCount <= 20; eventCount++) {
      cluster.commitWrites(1);
      cluster.scheduler.runFor(Duration.ofMillis(300));
      assertThat(cluster.sink.getTopic("fast").getEventCount()).isEqualTo(eventCount);
    }
  }

  @Test
  void newSinkIsRefusedIfItLacksTheSnapshot() {
    ConsumerConfig consumer = addRestoredConsumer("pricing").withStart(ConsumerStart.SNAPSHOT);
    cluster.updateConsumer(consumer);

    assertThat(listFailuresByShard(consumer)).containsExactly(true, true);
  }

  private FeedTimeline createTimeline(int shardIndex, long endSequence) {
    return new FeedTimeline(
        cluster.getShards().get(shardIndex).range(),
        0,
        endSequence,
        Epochs.EMPTY.beginEpoch(1000, 0),
        CursorLimit.NONE,
        ReadStarts.EMPTY);
  }

  private void setEpoch(KeyedFeed feed, long epochId) {
    long token = Epochs.EMPTY.beginEpoch(epochId, 0).computeToken(30);
    cluster.sink.getTopic("pricing").editTokens(feed.id(), RangePositions.of(HashRange.ALL, token));
  }

  /** Release 0.4.0 left this state: it accepted a later epoch where the backup has no backlog. */
  @ParameterizedTest
  @CsvSource({"10, false", "20, true"})
  void idleShardOfADeliveringConsumerQuestionsALaterEpochOnlyForABacklog(
      long endSequence, boolean isRefused) {
    List<FeedTimeline> timelines =
        List.of(createTimeline(0, endSequence), createTimeline(1, endSequence));
    KeyedFeed feed =
        new KeyedFeed(
            FIRST_FEED.id(), FIRST_FEED.cursorKey(), FIRST_FEED.backlogStart(), timelines);
    setCursor(feed, HashRange.ALL, 30);
    setEpoch(feed, 1000);
    ConsumerConfig consumer =
        cluster.addConsumer("pricing", true, Origin.CLIENT).withFormerFeeds(List.of(feed));
    cluster.updateConsumer(consumer);
    cluster.commitWrites(1);
    cluster.assertDeliveredExactly(consumer);

    setEpoch(feed, 2000);
    cluster.getShards().forEach(shard -> cluster.moveLeader(shard, 1, Duration.ZERO));
    cluster.getShards().forEach(shard -> cluster.moveLeader(shard, 0, Duration.ZERO));
    cluster.commitWrites(20);

    assertThat(listFailuresByShard(consumer).contains(true)).isEqualTo(isRefused);
    if (!isRefused) {
      cluster.assertDeliveredExactly(consumer);
    }
  }

  /** The backup ends in epoch 1000, and the sink is at 30. */
  @ParameterizedTest
  @CsvSource({
    "1000, 20, 20, false",
    "2000, 20, 20, true",
    "2000, 10, 10, true",
    "2000, 20, 10, true",
    "2000, 0, 0, false"
  })
  void sinkOfALaterEpochNeedsAResolutionIfTheBackupFollowsEvents(
      long epochId, long firstEndSequence, long secondEndSequence, boolean isRefused) {
    List<FeedTimeline> timelines =
        List.of(createTimeline(0, firstEndSequence), createTimeline(1, secondEndSequence));
    KeyedFeed feed =
        new KeyedFeed(
            FIRST_FEED.id(), FIRST_FEED.cursorKey(), FIRST_FEED.backlogStart(), timelines);
    setCursor(feed, HashRange.ALL, 30);
    long token = Epochs.EMPTY.beginEpoch(epochId, 0).computeToken(30);
    cluster.sink.getTopic("pricing").editTokens(feed.id(), RangePositions.of(HashRange.ALL, token));
    ConsumerConfig consumer =
        cluster.addConsumer("pricing", true, Origin.CLIENT).withFormerFeeds(List.of(feed));
    cluster.updateConsumer(consumer);
    cluster.commitWrites(20);

    assertThat(listFailuresByShard(consumer)).containsExactly(isRefused, isRefused);
    assertThat(cluster.sink.getTopic("pricing").getEvents()).hasSize(isRefused ? 0 : 20);

    cluster.updateConsumer(
        consumer.withResolution(new CursorResolution(Action.ADOPT, RangePositions.EMPTY)));
    cluster.assertDeliveredExactly(consumer);
  }
}
