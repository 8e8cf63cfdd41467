package io.cedarline.simulation.fault;

import io.cedarline.cluster.feed.ConsumerStatus;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.simulation.InvariantViolation;
import io.cedarline.common.sink.FeedId;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.simulation.SimulatedSink;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.simulation.cluster.ClusterInspector;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.history.FeedRecord;
import io.cedarline.simulation.history.History;
import io.cedarline.simulation.history.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Backs up sinks, and restores each at most once, while the shards trim their history. */
public final class SinkRestores {
  private final Environment environment;
  private final ClusterInspector inspector;
  private final History history;
  private final Map<String, SimulatedSink.Backup> backups = new HashMap<>();
  private final Map<String, FeedRecord> restoredFeeds = new HashMap<>();

  public SinkRestores(Environment environment, ClusterInspector inspector, History history) {
    this.environment = environment;
    this.inspector = inspector;
    this.history = history;
  }

  /** The audit feed and snapshots must stay complete, and a start time can fail by itself. */
  private boolean canRestore(FeedRecord feed) {
    return feed.spec.sink() != null
        && feed.isCreated()
        && !feed.equals(history.getAuditFeed())
        && List.of(ConsumerStart.NOW, ConsumerStart.EARLIEST).contains(feed.spec.start());
  }

  /** A deposed leader could advance a restored cursor, which {@link #isDrained} would misjudge. */
  public void backUpOrRestoreSink() {
    FeedRecord feed =
        environment.pickFrom(history.feeds.stream().filter(this::canRestore).toList());
    String name = feed.spec.name();
    SimulatedSink.Topic topic = environment.getSink().getTopic(name);
    if (!backups.containsKey(name)) {
      backups.put(name, topic.createBackup());
    } else if (inspector.hasOnlyCurrentLeaders() && restoredFeeds.putIfAbsent(name, feed) == null) {
      environment.trace("restored the sink of {} to {}", name, backups.get(name).cursors());
      topic.restoreBackup(backups.get(name));
    }
  }

  public boolean isRestored(ConsumerStatus status) {
    return restoredFeeds.containsKey(status.config().name());
  }

  /**
   * Returns whether each shard has refilled the restored sink, or has trimmed its cursor and
   * reports that. Records the latter in {@link FeedRecord#refusedCursor}.
   */
  public boolean isDrained(ConsumerStatus status) {
    ConsumerConfig consumer = status.config();
    FeedId feedId = new FeedId(consumer.indexUuid(), consumer.uuid());
    RangePositions current = environment.getSink().getTopic(consumer.name()).getCursor(feedId);
    RangePositions restored =
        backups.get(consumer.name()).cursors().getOrDefault(feedId, RangePositions.EMPTY);
    RangePositions refused = RangePositions.EMPTY;
    for (ShardReplica replica : inspector.listReplicas(consumer.indexUuid())) {
      HashRange range = replica.getShardId().range();
      FeedState state = replica.getFeedState();
      ConsumerPosition position = state.findConsumer(consumer.uuid()).orElse(null);
      if (position == null) {
        return false;
      }
      RangePositions start = RangePositions.of(range, position.startSequence());
      RangePositions cursor = current.restrictTo(range).mergeByMaximum(start);
      long sequence = cursor.findMinimum().orElseThrow();
      if (sequence < state.floorSequence()) {
        InvariantViolation.check(
            cursor.equals(restored.restrictTo(range).mergeByMaximum(start)),
            Invariant.P5_NO_SKIPPED_EVENTS,
            "{} trimmed the history of {} after refilling it from {} to {}",
            replica.getShardId(),
            consumer.name(),
            restored,
            cursor);
        refused = refused.mergeByMaximum(cursor);
      } else if (sequence < state.nextSequence()) {
        return false;
      }
    }
    restoredFeeds.get(consumer.name()).refusedCursor = refused;
    return refused.equals(RangePositions.EMPTY)
        ? status.state() == ConsumerStatus.State.RUNNING
        : status.state() == ConsumerStatus.State.FAILED
            && status.lastError().contains("retains events only from");
  }
}
