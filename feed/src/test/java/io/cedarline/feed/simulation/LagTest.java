package io.cedarline.feed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ShardLag;
import io.cedarline.feed.lag.LagMeter;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.event.Origin;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The lag of consumers with long backlogs. */
class LagTest {
  private final ModelCluster cluster = new ModelCluster(1, 1);
  private final ConsumerConfig consumer = cluster.addConsumer("audit", false, Origin.CLIENT);
  private final LagMeter meter = new LagMeter(cluster.getRuntime(0).getClock());

  private ShardLag measureLag(RangePositions delivered) {
    ShardLag total = ShardLag.NONE;
    for (ModelReplica leader : cluster.leaders.values()) {
      ConsumerPosition position = leader.getFeedState().findConsumer(consumer.uuid()).orElseThrow();
      RangePositions part = delivered.restrictTo(leader.getShardId().range());
      total =
          total.combine(
              cluster.scheduler.awaitResult(meter.measureLag(leader, consumer, position, part)));
    }
    return total;
  }

  private void assertExactLag(RangePositions delivered, long expectedCount) {
    assertThat(measureLag(delivered))
        .returns(expectedCount, ShardLag::eventCount)
        .returns(false, ShardLag::estimated);
  }

  private void assertEstimatedLag(RangePositions delivered, long expectedCount) {
    ShardLag lag = measureLag(delivered);
    assertThat(lag.estimated()).isTrue();
    assertThat(lag.eventCount()).isCloseTo(expectedCount, withinPercentage(3));
  }

  private void commitEvents(int count, Origin origin) {
    for (int i = 0; i < count; i++) {
      cluster.commitEvent("L" + i, origin, 0);
    }
  }

  private void splitAllShards(int levelCount) {
    for (int level = 0; level < levelCount; level++) {
      cluster.getShards().forEach(shard -> cluster.splitShard(shard, 0, Duration.ZERO));
    }
  }

  @Test
  void inheritedRecordsCountOnceAndOtherOriginsDoNotCount() {
    commitEvents(20_000, Origin.CLIENT);
    splitAllShards(2);
    commitEvents(10_000, Origin.RESHARD);
    commitEvents(5_000, Origin.CLIENT);
    splitAllShards(2);

    assertExactLag(RangePositions.EMPTY, 25_000);
    commitEvents(153, Origin.CLIENT);
    cluster.acknowledge(consumer, RangePositions.of(HashRange.ALL, 3_000));
    assertExactLag(RangePositions.EMPTY, 22_153);
  }

  @Test
  void longBacklogIsEstimatedFromABoundedNumberOfCachedReads() {
    commitEvents(200_000, Origin.CLIENT);
    commitEvents(100_000, Origin.ROLLOVER);
    splitAllShards(2);
    ModelShard shard = cluster.leaders.firstEntry().getValue().shard;

    assertEstimatedLag(RangePositions.EMPTY, 200_000);
    int readCount = shard.readCount;
    assertThat(readCount).isLessThanOrEqualTo(129);
    assertEstimatedLag(RangePositions.EMPTY, 200_000);
    assertThat(shard.readCount).isEqualTo(readCount + 1);
  }

  @Test
  void estimateIsNeverZero() {
    for (int i = 0; i < 5; i++) {
      cluster.commitEvent("large", Origin.ROLLOVER, 1_100_000);
    }
    commitEvents(1, Origin.CLIENT);

    assertEstimatedLag(RangePositions.EMPTY, 1);
  }

  @Test
  void sliceThatHasCaughtUpDoesNotCount() {
    commitEvents(20_000, Origin.CLIENT);
    cluster.acknowledge(consumer, RangePositions.of(HashRange.ALL.divide(2).getFirst(), 20_000));

    assertEstimatedLag(RangePositions.EMPTY, 10_000);
  }

  @Test
  void restoredSinkLagsFromItsCursorAlthoughMoreWasAcknowledged() {
    ConsumerConfig holder = cluster.addConsumer("holder", false, Origin.CLIENT);
    commitEvents(100, Origin.CLIENT);
    cluster.acknowledge(consumer, RangePositions.of(HashRange.ALL, 100));

    assertExactLag(RangePositions.EMPTY, 0);
    assertExactLag(RangePositions.of(HashRange.ALL, 30), 70);
    cluster.acknowledge(holder, RangePositions.of(HashRange.ALL, 100));
    assertEstimatedLag(RangePositions.of(HashRange.ALL, 30), 70);
  }

  @Test
  void ageIsThatOfTheConsumersOwnOldestEventAfterManyOtherRecords() {
    commitEvents(5_000, Origin.RESHARD);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    commitEvents(1, Origin.CLIENT);
    cluster.scheduler.runFor(Duration.ofSeconds(2));
    commitEvents(2_000, Origin.CLIENT);

    assertThat(measureLag(RangePositions.EMPTY).millis()).isBetween(2000L, 2100L);
  }

  @Test
  void ageCoversAnEventInABlockThatIsNotSampled() {
    commitEvents(3_500, Origin.RESHARD);
    commitEvents(1, Origin.CLIENT);
    commitEvents(600_000, Origin.RESHARD);
    cluster.scheduler.runFor(Duration.ofSeconds(15));
    commitEvents(20_000, Origin.CLIENT);

    assertThat(measureLag(RangePositions.EMPTY).millis()).isGreaterThanOrEqualTo(15_000);
  }
}
