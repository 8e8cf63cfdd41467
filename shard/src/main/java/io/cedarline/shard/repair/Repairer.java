package io.cedarline.shard.repair;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.transport.Transport;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.state.ShardState;
import io.cedarline.shard.task.Job;
import io.cedarline.shard.write.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the shard's range slice by slice: for a logged repair round, and before a learner is
 * promoted. Owned by the event loop.
 */
public final class Repairer implements Job {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);

  /** With fewer voters, no majority can outvote a wrong value. */
  public static final int MIN_COMPARABLE_VOTER_COUNT = 3;

  private static final int INITIAL_SLICE_COUNT = 256;
  private static final long TARGET_KEY_COUNT = 20_000;
  private static final double MAX_GROWTH_FACTOR = 16;
  private static final Duration STEP_DELAY = Duration.ofMillis(50);

  /** A voter that does not answer is awaited for this many attempts, and then left out. */
  private static final int MAX_INCOMPLETE_ATTEMPTS = 10;

  private static final Duration INCOMPLETE_DELAY = Duration.ofSeconds(1);

  private interface ProgressRecorder {
    CompletableFuture<?> record(long nextHash, long unresolvedCount);
  }

  private final Leadership leadership;
  private final Transport transport;
  private long sliceSize;
  private long currentRound;
  private int incompleteAttemptCount;
  private @Nullable ReplicaId currentLearner;
  private long learnerNextHash;
  private volatile List<ReplicaId> comparedLearners = List.of();

  public Repairer(Leadership leadership, Transport transport) {
    this.leadership = leadership;
    this.transport = transport;
    this.sliceSize =
        Math.ceilDiv(leadership.context().getShardId().range().size(), INITIAL_SLICE_COUNT);
  }

  @Override
  public CompletableFuture<Duration> runStep() {
    ShardState state = leadership.context().getState();
    ReplicaId learner = findUncomparedLearner();
    if (learner != null) {
      return compareForLearner(state, learner);
    }
    ShardId remainder = state.findRemainder(state.repair().nextHash());
    if (remainder == null || leadership.context().isDiskFull()) {
      return Job.skipStep();
    }
    long round = state.repair().round();
    if (currentRound != round) {
      currentRound = round;
      incompleteAttemptCount = 0;
    }
    return repairNextSlice(
        remainder,
        (nextHash, unresolvedCount) ->
            leadership
                .queue()
                .submitBackground(
                    () -> List.of(new LogRecord.RepairProgress(round, nextHash, unresolvedCount))));
  }

  /** Any thread. Returns the learners for which this term has compared the voters. */
  public List<ReplicaId> getComparedLearners() {
    return comparedLearners;
  }

  private @Nullable ReplicaId findUncomparedLearner() {
    ReplicatedGroup group = leadership.context().group();
    Membership membership = group.getMembership();
    if (membership.voters().size() < MIN_COMPARABLE_VOTER_COUNT) {
      return null;
    }
    return membership.learners().stream()
        .filter(learner -> !comparedLearners.contains(learner))
        .filter(learner -> learner.equals(currentLearner) || group.getStatus().isCurrent(learner))
        .findFirst()
        .orElse(null);
  }

  /**
   * A learner is a copy of one voter. Were it promoted with that voter's wrong value, the value
   * could become the majority's. What this pass restores reaches the learner through the log.
   */
  private CompletableFuture<Duration> compareForLearner(ShardState state, ReplicaId learner) {
    if (!learner.equals(currentLearner)) {
      currentLearner = learner;
      learnerNextHash = 0;
      incompleteAttemptCount = 0;
    }
    ShardId remainder = state.findRemainder(learnerNextHash);
    if (remainder == null) {
      comparedLearners =
          leadership.context().group().getMembership().learners().stream()
              .filter(each -> each.equals(learner) || comparedLearners.contains(each))
              .toList();
      incompleteAttemptCount = 0;
      return Job.skipStep();
    }
    return repairNextSlice(
        remainder,
        (nextHash, _) -> {
          learnerNextHash = nextHash;
          return CompletableFuture.completedFuture(null);
        });
  }

  private CompletableFuture<Duration> repairNextSlice(
      ShardId remainder, ProgressRecorder recorder) {
    long start = remainder.range().start();
    HashRange slice = new HashRange(start, Math.min(start + sliceSize, remainder.range().end()));
    return new SliceRepair(leadership, transport, slice)
        .run()
        .thenCompose(result -> finishSlice(slice, result, recorder));
  }

  private CompletableFuture<Duration> finishSlice(
      HashRange slice, SliceRepair.Result result, ProgressRecorder recorder) {
    double growthFactor =
        Math.min(MAX_GROWTH_FACTOR, (double) TARGET_KEY_COUNT / Math.max(1, result.keyCount()));
    sliceSize = Math.clamp((long) (slice.size() * growthFactor), 1, HashRange.HASH_COUNT);
    if (result.tooLarge() && slice.size() > 1) {
      return CompletableFuture.completedFuture(STEP_DELAY);
    }
    if (!result.allAnswered() && incompleteAttemptCount++ < MAX_INCOMPLETE_ATTEMPTS) {
      sliceSize = Math.min(sliceSize, slice.size());
      if (incompleteAttemptCount == MAX_INCOMPLETE_ATTEMPTS) {
        LOG.warn(
            "repair of shard [{}] goes on without the replicas that do not answer",
            leadership.context().getShardId());
      }
      return CompletableFuture.completedFuture(INCOMPLETE_DELAY);
    }
    long unresolvedCount = result.tooLarge() ? 1 : result.unresolvedCount();
    return recorder.record(slice.end(), unresolvedCount).thenApply(_ -> STEP_DELAY);
  }
}
