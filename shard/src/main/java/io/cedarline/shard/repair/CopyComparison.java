package io.cedarline.shard.repair;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.shard.task.ReplicaContext;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The progress of the comparison that follows a replica copy, which repeats any wrong value of its
 * source. It lasts for one term. Owned by the event loop.
 */
final class CopyComparison {
  private static final Logger LOG = LoggerFactory.getLogger(CopyComparison.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final ReplicaContext context;
  private boolean copyExported;
  private boolean running;

  /** The learner that the current or last pass includes. */
  private @Nullable ReplicaId learner;

  private long nextHash;
  private long retryNanos;
  private volatile @Nullable ReplicaId comparedLearner;

  CopyComparison(ReplicaContext context) {
    this.context = context;
  }

  void handleExport() {
    copyExported = true;
  }

  /** Starts a pass if one is due, and returns whether a slice should be compared now. */
  boolean prepareStep() {
    ReplicatedGroup group = context.group();
    List<ReplicaId> learners = group.getMembership().learners();
    if (learner != null && !learners.contains(learner)) {
      learner = null;
    }
    if (learners.isEmpty()) {
      if (copyExported) {
        startPass(null);
      }
    } else if (learner == null || copyExported) {
      learners.stream().filter(group.getStatus()::isCurrent).findFirst().ifPresent(this::startPass);
    }
    return running && context.getNanoTime() - retryNanos >= 0;
  }

  private void startPass(@Nullable ReplicaId currentLearner) {
    copyExported = false;
    running = true;
    learner = currentLearner;
    comparedLearner = null;
    nextHash = 0;
    retryNanos = context.getNanoTime();
  }

  @Nullable ReplicaId getLearner() {
    return learner;
  }

  long getNextHash() {
    return nextHash;
  }

  /** Moves past a slice that ends at {@code endHash}, unless it leaves the learner in doubt. */
  void recordSlice(long endHash, SliceRepair.Result result) {
    if (learner != null && (result.unresolvedCount() > 0 || !result.learnerAnswered())) {
      LOG.warn(
          "learner [{}] of shard [{}] is not verified below hash {}: {}",
          learner,
          context.getShardId(),
          endHash,
          result);
      retryNanos = context.getNanoTime() + RETRY_DELAY.toNanos();
      return;
    }
    nextHash = endHash;
    if (context.getState().findRemainder(nextHash) == null) {
      running = false;
      comparedLearner = learner;
    }
  }

  /** Any thread. */
  @Nullable ReplicaId getComparedLearner() {
    return comparedLearner;
  }
}
