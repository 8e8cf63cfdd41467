package io.cedarline.shard.housekeeping;

import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.backup.ImportPhase;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.log.HistoryReader;
import io.cedarline.shard.log.HistoryReader.Bounds;
import io.cedarline.shard.log.HistoryReader.Position;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.state.FeedHistory;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.task.Job;
import io.cedarline.shard.task.ReplicaContext;
import io.cedarline.shard.write.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Raises the logged trim floor, keeping what any consumer has not acknowledged and the last {@code
 * index.feed.retention_bytes}. Each replica then drops the entries below the floor by itself.
 */
public final class Trimmer implements Job {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  /** A trim that releases no event must release this many entries, or trims would chase trims. */
  private static final int MIN_ENTRY_COUNT = 100;

  private final Leadership leadership;
  private final ReplicaContext context;
  private final HistoryReader history;

  public Trimmer(Leadership leadership, HistoryReader history) {
    this.leadership = leadership;
    this.context = leadership.context();
    this.history = history;
  }

  @Override
  public CompletableFuture<Duration> runStep() {
    ShardState state = context.getState();
    long index = findFirstIndexWithinRetention(state);
    if (index == state.history().floor().index()) {
      return CompletableFuture.completedFuture(INTERVAL);
    }
    return leadership
        .scope()
        .supplyAsync(WorkerPool.READ, () -> chooseFloor(state, index))
        .thenApply(
            floor -> {
              logFloor(floor);
              return INTERVAL;
            });
  }

  private long findFirstIndexWithinRetention(ShardState state) {
    long retentionBytes =
        context.isDiskLow() || state.importPhase() == ImportPhase.OPEN
            ? 0
            : state.generations().getSettings().getFeedRetentionBytes();
    long low = state.history().floor().index();
    long high = state.appliedIndex();
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (context.group().getRetainedByteCount(middle) <= retentionBytes) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Position chooseFloor(ShardState state, long index) {
    Bounds bounds = state.getBounds();
    Position floor = history.readPosition(bounds, index);
    long neededSequence =
        state
            .history()
            .findSlowestConsumer()
            .map(ConsumerPosition::getLowestAcknowledged)
            .orElse(Long.MAX_VALUE);
    return neededSequence < floor.sequence() ? history.locate(bounds, neededSequence) : floor;
  }

  /** A consumer may have been created meanwhile, so the floor is checked again. */
  private void logFloor(Position floor) {
    FeedHistory pending = leadership.log().getPendingState().history();
    boolean worthwhile =
        floor.sequence() > pending.floor().sequence()
            || floor.index() - pending.floor().index() >= MIN_ENTRY_COUNT;
    if (worthwhile && pending.canTrimTo(floor) && leadership.log().canAppend()) {
      leadership.log().append(List.of(new LogRecord.Trim(floor.index(), floor.sequence())));
    }
  }
}
