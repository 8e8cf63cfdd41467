package io.cedarline.feed.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.AppendRequestJson;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ShardLag;
import io.cedarline.feed.SinkConfig;
import io.cedarline.feed.lag.LagMeter;
import io.cedarline.feed.push.DeliveryProgress;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failures of push delivery, in virtual time. */
class PushDeliveryTest {
  private static final Duration SHORT_DELAY = Duration.ofMillis(200);
  private static final Duration LONG_DELAY = Duration.ofSeconds(10);

  private final ModelCluster cluster = new ModelCluster(1, 4);
  private final ConsumerConfig pricing = cluster.addConsumer("pricing", true, Origin.CLIENT);
  private final SimulatedSink.Topic topic = cluster.sink.getTopic("pricing");
  private final ShardId firstShard = cluster.getShards().getFirst();

  private void commitAndRun(int writeCount, Duration duration) {
    cluster.commitWrites(writeCount);
    cluster.scheduler.runFor(duration);
  }

  private void moveAllLeaders(int nodeIndex, Duration stepDownDelay) {
    cluster.getShards().forEach(shard -> cluster.moveLeader(shard, nodeIndex, stepDownDelay));
  }

  private void splitAllShards(int nodeIndex, Duration stepDownDelay) {
    cluster.getShards().forEach(shard -> cluster.splitShard(shard, nodeIndex, stepDownDelay));
  }

  @Test
  void commitWakesThePublisherWhichSendsOneRequestForAllShardsAndThenOnlyQueries() {
    cluster.scheduler.runFor(Duration.ofMillis(1100));
    int requestCount = topic.getRequests().size();
    commitAndRun(50, SHORT_DELAY);
    assertThat(topic.getEventCount()).isEqualTo(50);
    assertThat(topic.getRequests().getLast().batches()).hasSize(4);
    assertThat(topic.getRequests()).hasSize(requestCount + 1);
    cluster.assertDeliveredExactly(pricing);
    // One query for all shards every 2 s, for 30 s.
    assertThat(topic.getRequests().stream().skip(requestCount + 1L))
        .hasSize(15)
        .flatExtracting(AppendRequest::batches)
        .allMatch(batch -> batch.from() == batch.to());
  }

  @Test
  void steadyLoadIsBatchedAndAcknowledgedOncePerSecond() {
    for (int i = 0; i < 3000; i++) {
      commitAndRun(1, Duration.ofMillis(1));
    }
    cluster.scheduler.runFor(SHORT_DELAY);
    assertThat(topic.getEventCount()).isEqualTo(3000);
    assertThat(topic.getRequests()).hasSizeLessThan(320);
    cluster.assertDeliveredExactly(pricing);
    assertThat(cluster.leaders.get(firstShard).shard.acknowledgementCount).isBetween(3, 4);
  }

  @Test
  void housekeepingMovesTheCursorWithoutEvents() {
    List<Origin> origins = List.of(Origin.REPAIR, Origin.RESHARD, Origin.ROLLOVER, Origin.EXPIRY);
    for (int i = 0; i < 20_000; i++) {
      cluster.commitEvent("L" + i, origins.get(i % origins.size()), 0);
    }
    cluster.assertDeliveredExactly(pricing);
    assertThat(topic.getEvents()).isEmpty();
  }

  @Test
  void delayedRequestsFromBeforeASplitAreRefused() {
    commitAndRun(50, SHORT_DELAY);
    topic.setRequestDelay(LONG_DELAY);
    commitAndRun(50, SHORT_DELAY);
    topic.setRequestDelay(Duration.ZERO);
    splitAllShards(1, Duration.ZERO);
    commitAndRun(50, SHORT_DELAY);
    assertThat(topic.getEventCount()).isEqualTo(150);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void frozenPublisherIsFencedWhenItResumesAfterAFailover() {
    commitAndRun(50, SHORT_DELAY);
    cluster.getRuntime(0).pause();
    cluster.commitWrites(50);
    moveAllLeaders(1, LONG_DELAY);
    commitAndRun(50, SHORT_DELAY);
    int requestCount = topic.getRequests().size();
    cluster.getRuntime(0).resume();
    cluster.assertDeliveredExactly(pricing);
    assertThat(topic.getRequests().get(requestCount).batches().getFirst().events()).isNotEmpty();
  }

  @Test
  void acknowledgementNeverOutrunsTheSink() {
    commitAndRun(50, LONG_DELAY);
    long floor = cluster.leaders.get(firstShard).getFeedState().floorSequence();
    topic.setReachable(false);
    commitAndRun(50, LONG_DELAY);
    moveAllLeaders(2, Duration.ZERO);
    commitAndRun(50, LONG_DELAY);
    assertThat(cluster.leaders.get(firstShard).getFeedState().floorSequence()).isEqualTo(floor);
    topic.setReachable(true);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void requestsShrinkUntilABacklogPassesASlowLinkAndGrowAfterwards() {
    topic.setMaxRequestBytes(400_000);
    IntStream.range(0, 300).forEach(i -> cluster.commitEvent("L" + i, Origin.CLIENT, 10_000));
    cluster.assertDeliveredExactly(pricing);

    topic.setMaxRequestBytes(Integer.MAX_VALUE);
    int requestCount = topic.getRequests().size();
    IntStream.range(0, 1000).forEach(i -> cluster.commitEvent("L" + i, Origin.CLIENT, 10_000));
    cluster.assertDeliveredExactly(pricing);
    assertThat(topic.getRequests().stream().skip(requestCount))
        .anyMatch(request -> AppendRequestJson.encode(request).length > 2_000_000);
  }

  @Test
  void timeoutGrowsUntilALargeEventPassesASlowLink() {
    topic.setMaxRequestBytes(400_000);
    cluster.commitEvent("L1", Origin.CLIENT, 2_000_000);
    cluster.commitEvent("L1", Origin.CLIENT, 0);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void transientSinkErrorsDoNotReorderAHotDocument() {
    topic.setFaultRate(0.25);
    for (int i = 0; i < 2000; i++) {
      cluster.commitEvent("hot", Origin.CLIENT, 0);
      cluster.scheduler.runFor(Duration.ofMillis(20));
    }
    topic.setFaultRate(0);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void consumerThatWasAbsentDuringTwoSplitsReceivesEverythingInOrder() {
    commitAndRun(100, SHORT_DELAY);
    topic.setReachable(false);
    for (int nodeIndex = 1; nodeIndex <= 2; nodeIndex++) {
      commitAndRun(100, LONG_DELAY);
      splitAllShards(nodeIndex, Duration.ZERO);
    }
    commitAndRun(100, LONG_DELAY);
    topic.setReachable(true);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void unreachableSinkGetsOnlySpacedQueriesAndDelaysNoOtherConsumer() {
    cluster.addConsumer("audit", true, Origin.CLIENT);
    topic.setReachable(false);
    commitAndRun(50, SHORT_DELAY);
    assertThat(cluster.sink.getTopic("audit").getEventCount()).isEqualTo(50);
    cluster.scheduler.runFor(Duration.ofMinutes(1));
    assertThat(topic.getRequests())
        .hasSizeBetween(10, 30)
        .flatExtracting(AppendRequest::batches)
        .allMatch(batch -> batch.events().isEmpty());
    assertThat(cluster.getProgress(pricing, firstShard).error()).contains("timeout");
    topic.setReachable(true);
    cluster.assertDeliveredExactly(pricing);
    assertThat(cluster.getProgress(pricing, firstShard).error()).isNull();
  }

  @Test
  void requestExceedsItsBudgetByAtMostOneEventAndShardsTakeTurns() {
    cluster.updateConsumer(pricing.withPaused(true));
    for (int i = 0; i < 30; i++) {
      cluster.commitEvent("L" + i, Origin.CLIENT, 1_100_000);
    }
    cluster.updateConsumer(pricing);
    cluster.assertDeliveredExactly(pricing);
    assertThat(topic.getRequests())
        .allMatch(request -> AppendRequestJson.encode(request).length < 2_300_000);
    List<HashRange> firstServedRanges =
        topic.getRequests().stream()
            .flatMap(request -> request.batches().stream())
            .filter(batch -> !batch.events().isEmpty())
            .limit(4)
            .map(batch -> batch.range())
            .toList();
    assertThat(firstServedRanges).doesNotHaveDuplicates();
  }

  @Test
  void pausedAndDeletedConsumersReceiveNothing() {
    cluster.updateConsumer(pricing.withPaused(true));
    commitAndRun(50, LONG_DELAY);
    assertThat(topic.getEvents()).isEmpty();
    cluster.updateConsumer(pricing);
    cluster.assertDeliveredExactly(pricing);
    cluster.removeConsumer(pricing);
    commitAndRun(50, LONG_DELAY);
    assertThat(topic.getEventCount()).isEqualTo(50);
  }

  @Test
  void sinkRestoredBelowRetainedHistoryStopsWithAnError() {
    commitAndRun(200, LONG_DELAY);
    topic.restore(pricing.toFeedId(), RangePositions.of(HashRange.ALL, 1));
    commitAndRun(200, LONG_DELAY);
    assertThat(topic.getEvents()).isEmpty();
    DeliveryProgress progress = cluster.getProgress(pricing, firstShard);
    assertThat(progress.stopped()).isTrue();
    assertThat(progress.error()).contains("sequence number 1,", "retains events only from");
  }

  @Test
  void emptiedSinkIsRefilledWhileTheHistoryIsRetained() {
    cluster.addConsumer("holder", false, Origin.CLIENT);
    commitAndRun(200, LONG_DELAY);
    topic.restore(pricing.toFeedId(), RangePositions.EMPTY);
    cluster.commitWrites(50);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void sinkBeyondTheLogStaysStoppedWhenTheLogReachesItAndOtherShardsContinue() {
    topic.restore(pricing.toFeedId(), RangePositions.of(firstShard.range(), 5));
    cluster.scheduler.runFor(LONG_DELAY);
    commitAndRun(200, LONG_DELAY);
    assertThat(cluster.getProgress(pricing, firstShard).error()).contains("beyond the end");
    ModelReplica leader = cluster.leaders.get(firstShard);
    assertThat(leader.getFeedState().floorSequence()).isZero();
    assertThat(topic.getEventCount()).isEqualTo(200 - leader.shard.history.size());
    topic.restore(pricing.toFeedId(), RangePositions.EMPTY);
    cluster.scheduler.runFor(LONG_DELAY);
    assertThat(topic.getEventCount()).isEqualTo(leader.shard.history.size());
  }

  @Test
  void lagCountsOnlyTheConsumersUndeliveredEvents() {
    ModelCluster single = new ModelCluster(1, 1);
    ConsumerConfig consumer = single.addConsumer("pull", false, Origin.CLIENT);
    single.commitWrites(3);
    single.scheduler.runFor(Duration.ofSeconds(1));
    single.commitEvent("L1", Origin.EXPIRY, 0);
    single.commitWrites(4);
    single.scheduler.runFor(Duration.ofSeconds(2));
    ModelReplica leader = single.leaders.firstEntry().getValue();
    ShardLag lag =
        single.scheduler.awaitResult(
            new LagMeter(single.getRuntime(0).getClock())
                .measureLag(
                    leader,
                    consumer,
                    leader.getFeedState().consumers().getFirst(),
                    RangePositions.of(HashRange.ALL, 3)));
    assertThat(lag).isEqualTo(new ShardLag(4, false, 2000, leader.measureRetainedBytes(0).join()));
  }

  @Test
  void consumersThatKeepUpShareTheirReads() {
    ConsumerConfig audit =
        cluster.addConsumer("audit", true, Origin.SELECTABLE.toArray(Origin[]::new));
    ConsumerConfig fraud = cluster.addConsumer("fraud", true, Origin.CLIENT);
    for (int i = 0; i < 1000; i++) {
      commitAndRun(4, Duration.ofMillis(1));
    }

    List.of(pricing, audit, fraud).forEach(cluster::assertDeliveredExactly);
    // Each of the 100 rounds would otherwise read the shard three times.
    assertThat(cluster.leaders.get(firstShard).shard.readCount).isLessThan(200);
  }

  @Test
  void backlogIsReadAheadWhileARequestIsInFlight() {
    cluster.scheduler.runFor(LONG_DELAY);
    cluster.updateConsumer(pricing.withPaused(true));
    for (int i = 0; i < 1000; i++) {
      cluster.commitEvent("L" + i, Origin.CLIENT, 10_000);
    }
    topic.setRequestDelay(LONG_DELAY);
    cluster.updateConsumer(pricing);
    cluster.scheduler.runFor(SHORT_DELAY);
    assertThat(cluster.leaders.get(firstShard).shard.readCount).isEqualTo(2);

    // The request is then refused, and what was read ahead must be discarded.
    topic.setRequestDelay(Duration.ZERO);
    moveAllLeaders(1, LONG_DELAY.multipliedBy(2));
    cluster.assertDeliveredExactly(pricing);
  }

  private void assertFirstShardIsRefused(int expectedDescendantCount) {
    assertThat(cluster.getShards().stream().filter(firstShard::overlaps))
        .hasSize(expectedDescendantCount)
        .allSatisfy(
            shard -> {
              assertThat(cluster.getProgress(pricing, shard).stopped()).isTrue();
              assertThat(cluster.leaders.get(shard).getFeedState().floorSequence()).isZero();
            });
  }

  @Test
  void cursorBeyondTheLogStaysRefusedThroughFailoversAndSplitsUntilItIsCorrected() {
    topic.setCursor(pricing.toFeedId(), RangePositions.of(firstShard.range(), 5));
    cluster.scheduler.runFor(LONG_DELAY);
    commitAndRun(200, LONG_DELAY);

    cluster.restartNode(0);
    cluster.scheduler.runFor(LONG_DELAY);
    assertFirstShardIsRefused(1);
    splitAllShards(2, Duration.ZERO);
    cluster.scheduler.runFor(LONG_DELAY);
    assertFirstShardIsRefused(2);

    topic.setCursor(pricing.toFeedId(), RangePositions.of(firstShard.range(), 0));
    cluster.assertDeliveredExactly(pricing);
    moveAllLeaders(0, Duration.ZERO);
    cluster.commitWrites(200);
    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void cursorThatTheLogPassedWhileTheSinkWasUnreachableIsRefused() {
    topic.setReachable(false);
    topic.setCursor(pricing.toFeedId(), RangePositions.of(firstShard.range(), 5));
    cluster.scheduler.runFor(SHORT_DELAY);
    commitAndRun(200, LONG_DELAY);

    topic.setReachable(true);
    cluster.scheduler.runFor(LONG_DELAY);

    assertFirstShardIsRefused(1);
  }

  @Test
  void idleShardsRefillARestoredSink() {
    cluster.addConsumer("holder", false, Origin.CLIENT);
    commitAndRun(200, LONG_DELAY);

    topic.restore(pricing.toFeedId(), RangePositions.EMPTY);

    cluster.assertDeliveredExactly(pricing);
  }

  @Test
  void idleShardsReportASinkThatWasRestoredBelowRetainedHistory() {
    commitAndRun(200, LONG_DELAY);

    topic.restore(pricing.toFeedId(), RangePositions.EMPTY);
    cluster.scheduler.runFor(LONG_DELAY);

    DeliveryProgress progress = cluster.getProgress(pricing, firstShard);
    assertThat(progress.stopped()).isTrue();
    assertThat(progress.delivered()).isEqualTo(RangePositions.of(firstShard.range(), 0));
  }

  @Test
  void formerLeaderDoesNotSendEntriesThatItAppliedAsAFollower() {
    for (int seed = 0; seed < 50; seed++) {
      ModelCluster single = new ModelCluster(seed, 1);
      ConsumerConfig consumer = single.addConsumer("pricing", true, Origin.CLIENT);
      ModelReplica former = single.leaders.firstEntry().getValue();
      single.scheduler.runFor(SHORT_DELAY);
      single.commitWrites(1);
      single.scheduler.runUntil(() -> former.shard.readCount > 0);
      single.getRuntime(0).pause();
      single.moveLeader(former.getShardId(), 1, Duration.ZERO);
      single.sink.getTopic("pricing").setReachable(false);
      single.scheduler.runFor(SHORT_DELAY);
      single.sink.getTopic("pricing").setReachable(true);
      single.commitWrites(5);
      former.applyCommittedEntries();

      single.getRuntime(0).resume();

      single.assertDeliveredExactly(consumer);
    }
  }

  @Test
  void backlogsOfManyConsumersStayWithinTheMemoryBudget() {
    ModelCluster shared = new ModelCluster(1, 1);
    List<ConsumerConfig> consumers =
        IntStream.range(0, 20)
            .mapToObj(i -> shared.addConsumer("sink-" + i, true, Origin.CLIENT))
            .toList();
    shared.scheduler.runFor(Duration.ofMillis(500));
    List<SimulatedSink.Topic> topics =
        consumers.stream().map(each -> shared.sink.getTopic(each.name())).toList();
    topics.forEach(each -> each.setRequestDelay(Duration.ofMillis(500)));
    shared.commitEvent("large", Origin.CLIENT, 2 << 20);
    shared.scheduler.runFor(Duration.ofMillis(400));

    assertThat(
            topics.stream()
                .filter(
                    each -> !each.getRequests().getLast().batches().getFirst().events().isEmpty())
                .count())
        .isBetween(1L, 13L);
    consumers.forEach(shared::assertDeliveredExactly);
  }

  @Test
  void sinksThatTimeOutOnAppendsDoNotDelayAFastSink() {
    ModelCluster shared = new ModelCluster(1, 1);
    shared.addConsumer("fast", true, Origin.CLIENT);
    for (int i = 0; i < 40; i++) {
      shared.addConsumer("hung-" + i, true, Origin.EXPIRY);
      shared.sink.getTopic("hung-" + i).dropAppends();
    }
    shared.commitEvent("large", Origin.EXPIRY, 2 << 20);
    shared.scheduler.runFor(Duration.ofMillis(200));

    for (int eventCount = 1; eventCount <= 10; eventCount++) {
      shared.commitWrites(1);
      shared.scheduler.runFor(Duration.ofMillis(300));
      assertThat(shared.sink.getTopic("fast").getEventCount()).isEqualTo(eventCount);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 4000})
  void backlogsOfHungSinksDoNotDelayALargeEventForTheirAddress(int outageMillis) {
    ModelCluster shared = new ModelCluster(1, 1);
    shared.addConsumer("fast", true, Origin.CLIENT);
    for (int i = 0; i < 40; i++) {
      shared.addConsumer("hung-" + i, true, Origin.EXPIRY);
      shared.sink.getTopic("hung-" + i).dropAppends();
    }
    IntStream.range(0, 100).forEach(i -> shared.commitEvent("L" + i, Origin.EXPIRY, 20_000));
    shared.scheduler.runFor(Duration.ofMillis(outageMillis));

    for (int eventCount = 1; eventCount <= 10; eventCount++) {
      shared.commitEvent("order", Origin.CLIENT, 1 << 20);
      shared.scheduler.runFor(Duration.ofMillis(300));
      assertThat(shared.sink.getTopic("fast").getEventCount()).isEqualTo(eventCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "40, 4000"})
  void hungSinksDoNotDelayLargeEventsOfAnotherSink(int addressCount, int outageMillis) {
    ModelCluster shared = new ModelCluster(1, 1);
    shared.addConsumer("fast", true, Origin.CLIENT);
    for (int i = 0; i < 40; i++) {
      SinkConfig sink = new SinkConfig("http://127.0.0.1:" + (1 + i % addressCount), "hung-" + i);
      shared.updateConsumer(shared.addConsumer(sink.topic(), true, Origin.EXPIRY).withSink(sink));
      shared.sink.getTopic(sink.topic()).dropAppends();
    }
    shared.commitEvent("large", Origin.EXPIRY, 1 << 20);
    shared.scheduler.runFor(Duration.ofMillis(outageMillis));

    for (int eventCount = 1; eventCount <= 10; eventCount++) {
      if (eventCount % 3 == 0) {
        shared.sink.getTopic("fast").failNextRequest();
      }
      shared.commitEvent("order", Origin.CLIENT, 1 << 20);
      shared.scheduler.runFor(Duration.ofMillis(300));
      assertThat(shared.sink.getTopic("fast").getEventCount()).isEqualTo(eventCount);
    }
  }
}
