package io.cedarline.shardhost.repair;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.transport.Transport;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.task.Job;
import io.cedarline.shardhost.write.Leadership;
import io.cedarline.shardhost.write.StoredValueVerifier;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the shard's range slice by slice: for a logged repair round, and after a replica copy.
 * It first repairs a document whose update was refused. Owned by the event loop.
 */
public final class Repairer implements Job {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);

  private static final int INITIAL_SLICE_COUNT = 256;
  private static final long TARGET_KEY_COUNT = 20_000;
  private static final double MAX_GROWTH_FACTOR = 16;
  private static final Duration STEP_DELAY = Duration.ofMillis(50);

  /**
   * After this many attempts without a voter, the comparison of a copy leaves it out, because the
   * copy may be its replacement. A round never does, and only slows down.
   */
  private static final int MAX_INCOMPLETE_ATTEMPTS = 10;

  private static final Duration INCOMPLETE_DELAY = Duration.ofSeconds(1);
  private static final Duration MAX_INCOMPLETE_DELAY = Duration.ofSeconds(10);

  private interface ProgressRecorder {
    CompletableFuture<?> record(long nextHash, SliceRepair.Result result);
  }

  private final Leadership leadership;
  private final Transport transport;
  private final CopyComparison copyComparison;
  private long sliceSize;
  private long currentRound;
  private int incompleteAttemptCount;

  public Repairer(Leadership leadership, Transport transport) {
    this.leadership = leadership;
    this.transport = transport;
    this.copyComparison = new CopyComparison(leadership);
    this.sliceSize =
        Math.ceilDiv(leadership.context().getShardId().range().size(), INITIAL_SLICE_COUNT);
  }

  @Override
  public CompletableFuture<Duration> runStep() {
    StoredValueVerifier verifier = leadership.log().getValueVerifier();
    verifier.releaseIndexedChanges();
    OptionalLong hash = verifier.pollMismatchedHash();
    if (hash.isEmpty()) {
      return continueComparison();
    }
    HashRange slice = new HashRange(hash.getAsLong(), hash.getAsLong() + 1);
    return new SliceRepair(leadership, transport, slice, null)
        .run()
        .thenCompose(_ -> continueComparison());
  }

  private CompletableFuture<Duration> continueComparison() {
    ShardState state = leadership.context().getState();
    if (copyComparison.prepareStep()) {
      return repairNextSlice(
          Objects.requireNonNull(state.findRemainder(copyComparison.getNextHash())),
          copyComparison.getLearner(),
          /* requiresAllVoters= */ false,
          copyComparison::recordSlice);
    }
    ShardId remainder = state.findRemainder(state.repair().nextHash());
    if (remainder == null || leadership.context().isQuorumDiskFull()) {
      return Job.skipStep();
    }
    long round = state.repair().round();
    if (currentRound != round) {
      currentRound = round;
      incompleteAttemptCount = 0;
    }
    return repairNextSlice(
        remainder,
        null,
        /* requiresAllVoters= */ true,
        (nextHash, result) ->
            leadership
                .queue()
                .submitBackground(
                    () ->
                        List.of(
                            new LogRecord.RepairProgress(
                                round, nextHash, result.unresolvedCount()))));
  }

  /** Any thread. Returns whether a key without a majority value leaves a new member in doubt. */
  public boolean hasUnverifiedCopy() {
    return copyComparison.hasUnresolvedKey();
  }

  /** Schedules a comparison, because this replica is the source of a copy. */
  public void handleExport() {
    copyComparison.handleExport();
  }

  private CompletableFuture<Duration> repairNextSlice(
      ShardId remainder,
      @Nullable ReplicaId learner,
      boolean requiresAllVoters,
      ProgressRecorder recorder) {
    long start = remainder.range().start();
    HashRange slice = new HashRange(start, Math.min(start + sliceSize, remainder.range().end()));
    return new SliceRepair(leadership, transport, slice, learner)
        .run()
        .thenCompose(result -> finishSlice(slice, result, requiresAllVoters, recorder));
  }

  private CompletableFuture<Duration> finishSlice(
      HashRange slice,
      SliceRepair.Result result,
      boolean requiresAllVoters,
      ProgressRecorder recorder) {
    double growthFactor =
        Math.min(MAX_GROWTH_FACTOR, (double) TARGET_KEY_COUNT / Math.max(1, result.keyCount()));
    sliceSize = Math.clamp((long) (slice.size() * growthFactor), 1, HashRange.HASH_COUNT);
    if (result.tooLarge() && slice.size() > 1) {
      return CompletableFuture.completedFuture(STEP_DELAY);
    }
    if (result.allVotersAnswered()) {
      incompleteAttemptCount = 0;
    } else if (incompleteAttemptCount++ < MAX_INCOMPLETE_ATTEMPTS || requiresAllVoters) {
      sliceSize = Math.min(sliceSize, slice.size());
      if (incompleteAttemptCount == MAX_INCOMPLETE_ATTEMPTS) {
        LOG.warn(
            "repair of shard [{}] {} the replicas that do not answer",
            leadership.context().getShardId(),
            requiresAllVoters ? "waits for" : "goes on without");
      }
      return CompletableFuture.completedFuture(
          incompleteAttemptCount > MAX_INCOMPLETE_ATTEMPTS
              ? MAX_INCOMPLETE_DELAY
              : INCOMPLETE_DELAY);
    }
    return recorder.record(slice.end(), result).thenApply(_ -> STEP_DELAY);
  }
}
