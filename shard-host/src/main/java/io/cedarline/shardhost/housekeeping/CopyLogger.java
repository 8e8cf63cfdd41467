package io.cedarline.shardhost.housekeeping;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.mutation.HousekeepingMutation;
import io.cedarline.shard.state.CopyJob;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.task.Job;
import io.cedarline.shardhost.write.HousekeepingEvaluator;
import io.cedarline.shardhost.write.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Logs a {@code copy} event per document after a split or rollover, for consumers that opted in.
 * The copies and the job's progress share an entry, so no document is copied twice.
 */
public final class CopyLogger implements Job {
  private static final Duration STEP_DELAY = Duration.ofMillis(20);

  private final Leadership leadership;

  public CopyLogger(Leadership leadership) {
    this.leadership = leadership;
  }

  @Override
  public CompletableFuture<Duration> runStep() {
    ShardState state = leadership.context().getState();
    if (state.copyJobs().isEmpty() || leadership.context().isDiskLow()) {
      return Job.skipStep();
    }
    CopyJob job = state.copyJobs().getFirst();
    ShardId remainder = state.findRemainder(job.nextHash());
    if (remainder == null) {
      throw new IllegalStateException("completed copy job " + job + " is still listed");
    }
    return leadership
        .scope()
        .supplyAsync(
            WorkerPool.BACKGROUND, () -> DocumentPage.read(leadership.context().store(), remainder))
        .thenCompose(page -> leadership.queue().submitBackground(() -> evaluate(job, page)))
        .thenApply(_ -> STEP_DELAY);
  }

  private List<LogRecord> evaluate(CopyJob job, DocumentPage page) {
    if (!leadership.log().getPendingState().copyJobs().contains(job)) {
      return List.of();
    }
    List<HousekeepingMutation.JobCopy> copies =
        page.items().stream()
            .map(item -> new HousekeepingMutation.JobCopy(item.documentId(), job))
            .toList();
    List<LogRecord> records = HousekeepingEvaluator.evaluateCopies(leadership.log(), copies);
    records.add(new LogRecord.CopyProgress(job.id(), page.nextHash()));
    return records;
  }
}
