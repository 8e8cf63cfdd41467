package io.cedarline.shardhost.housekeeping;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Backoff;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.shard.backup.ImportPhase;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.log.HistoryReader;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.mutation.HousekeepingMutation.SnapshotCopy;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.task.Job;
import io.cedarline.shard.task.ReplicaContext;
import io.cedarline.shard.task.ReplicaContext.PacedResult;
import io.cedarline.shardhost.write.HousekeepingEvaluator;
import io.cedarline.shardhost.write.Leadership;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Scans the shard for each consumer that starts with a snapshot, and logs a copy of each document
 * that is unchanged since that start. The write path copies the others. Copies and progress share
 * an entry, so the next leader or a child continues exactly after them.
 */
public final class SnapshotLogger implements Job {
  /** With the default window, an entry has at most 64 KiB and one document. */
  private static final int STEPS_PER_WINDOW = 256;

  /**
   * A step pauses for this multiple of its commit latency, so that most writes wait behind none.
   */
  private static final int PAUSE_FACTOR = 2;

  private static final Duration MAX_PAUSE = Duration.ofSeconds(2);

  private final Leadership leadership;
  private final ReplicaContext context;
  private final HistoryReader history;
  private final SnapshotThrottle throttle;

  /** The consumers whose window was full at their last step. Any thread may read it. */
  private final Set<UUID> suspendedConsumers = ConcurrentHashMap.newKeySet();

  /** The delay while all windows are full. A healthy sink acknowledges within milliseconds. */
  private final Backoff fullWindowBackoff = new Backoff(Duration.ofMillis(10), IDLE_DELAY);

  private final Map<UUID, SnapshotWindow> windowsByConsumer = new HashMap<>();
  private long stepCount;
  private int consecutiveSkipCount;

  /** The pause that the node's pacer requires after the last evaluation. */
  private Duration evaluationPause = Duration.ZERO;

  public SnapshotLogger(Leadership leadership, HistoryReader history, SnapshotThrottle throttle) {
    this.leadership = leadership;
    this.context = leadership.context();
    this.history = history;
    this.throttle = throttle;
  }

  /** Any thread. */
  public boolean isSuspended(UUID consumerUuid) {
    return suspendedConsumers.contains(consumerUuid);
  }

  /** Serves the consumers in round-robin order, so that a slow one delays no other. */
  @Override
  public CompletableFuture<Duration> runStep() {
    ShardState state = context.getState();
    List<ConsumerPosition> consumers =
        state.history().consumers().stream().filter(each -> each.snapshot().isRunning()).toList();
    windowsByConsumer
        .keySet()
        .retainAll(consumers.stream().map(each -> each.registration().uuid()).toList());
    if (consumers.isEmpty() || context.isDiskLow() || state.importPhase() == ImportPhase.OPEN) {
      suspendedConsumers.clear();
      return Job.skipStep();
    }
    if (consecutiveSkipCount >= consumers.size()) {
      consecutiveSkipCount = 0;
      return CompletableFuture.completedFuture(fullWindowBackoff.takeDelay());
    }
    ConsumerPosition consumer = consumers.get(Math.floorMod(stepCount++, consumers.size()));
    long windowBytes = state.generations().getSettings().getFeedSnapshotWindowBytes();
    return measureUnacknowledgedBytes(state, consumer)
        .thenCompose(
            byteCount -> {
              // Client writes alone must not fill the window, or a busy shard would never scan.
              SnapshotWindow window =
                  windowsByConsumer.computeIfAbsent(
                      consumer.registration().uuid(),
                      _ -> new SnapshotWindow(state.nextSequence(), byteCount));
              if (Math.min(byteCount, window.measureAfter(consumer.getLowestAcknowledged()))
                  > windowBytes) {
                suspendedConsumers.add(consumer.registration().uuid());
                consecutiveSkipCount++;
                return CompletableFuture.completedFuture(Duration.ZERO);
              }
              consecutiveSkipCount = 0;
              fullWindowBackoff.reset();
              suspendedConsumers.remove(consumer.registration().uuid());
              return logPage(state, consumer, windowBytes / STEPS_PER_WINDOW);
            });
  }

  private CompletableFuture<Long> measureUnacknowledgedBytes(
      ShardState state, ConsumerPosition consumer) {
    long sequence = consumer.getLowestAcknowledged();
    if (sequence >= state.nextSequence()) {
      return CompletableFuture.completedFuture(0L);
    }
    return leadership
        .scope()
        .supplyAsync(
            WorkerPool.READ, () -> history.measureRetainedBytes(state.getBounds(), sequence));
  }

  private CompletableFuture<Duration> logPage(
      ShardState state, ConsumerPosition consumer, long maxByteCount) {
    ShardId remainder = Objects.requireNonNull(state.findRemainder(consumer.snapshot().nextHash()));
    return leadership
        .scope()
        .supplyAsync(WorkerPool.BACKGROUND, () -> readStep(consumer, remainder, maxByteCount))
        .thenCompose(leadership.scope()::awaitPause)
        .thenCompose(step -> commitStep(consumer, step));
  }

  private CompletableFuture<Duration> commitStep(ConsumerPosition consumer, Step step) {
    long startNanos = context.getNanoTime();
    return leadership
        .queue()
        .submitBackground(() -> evaluatePaced(consumer, step))
        .thenApply(
            _ -> {
              long pauseNanos = PAUSE_FACTOR * (context.getNanoTime() - startNanos);
              return evaluationPause.plusNanos(Math.min(pauseNanos, MAX_PAUSE.toNanos()));
            });
  }

  /**
   * A page without its sources, which would otherwise stay in memory for every shard that pauses.
   */
  private record Step(List<SnapshotCopy> copies, long nextHash) {}

  /** Blocks. */
  private PacedResult<Step> readStep(
      ConsumerPosition consumer, ShardId remainder, long maxByteCount) {
    PacedResult<DocumentPage> read =
        context.runPaced(() -> DocumentPage.read(context.store(), remainder));
    DocumentPage page = read.value().limitTo(maxByteCount);
    List<SnapshotCopy> copies =
        page.items().stream().map(item -> new SnapshotCopy(item.documentId(), consumer)).toList();
    return new PacedResult<>(
        new Step(copies, page.nextHash()),
        read.pause().plus(throttle.recordPage(page, context.getNanoTime())));
  }

  private List<LogRecord> evaluatePaced(ConsumerPosition consumer, Step step) {
    PacedResult<List<LogRecord>> evaluation = context.runPaced(() -> evaluate(consumer, step));
    evaluationPause = evaluation.pause();
    return evaluation.value();
  }

  /** Returns no record if the scan is no longer where {@code step} was read from. */
  private List<LogRecord> evaluate(ConsumerPosition consumer, Step step) {
    UUID uuid = consumer.registration().uuid();
    Optional<ConsumerPosition> pending =
        leadership.log().getPendingState().toFeedState().findConsumer(uuid);
    if (pending.isEmpty() || !pending.get().snapshot().equals(consumer.snapshot())) {
      return List.of();
    }
    List<LogRecord> records = HousekeepingEvaluator.evaluateCopies(leadership.log(), step.copies);
    Objects.requireNonNull(windowsByConsumer.get(uuid))
        .addStep(leadership.log().getPendingState().nextSequence(), records);
    records.add(new LogRecord.SnapshotProgress(uuid, step.nextHash));
    return records;
  }
}
