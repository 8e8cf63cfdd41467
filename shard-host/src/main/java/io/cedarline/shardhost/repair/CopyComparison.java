package io.cedarline.shardhost.repair;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.shard.log.LogRecord;
import io.cedarline.shard.task.ReplicaContext;
import io.cedarline.shardhost.write.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The progress of the comparison that follows a replica copy, which repeats any wrong value of its
 * source. A pass is due for every member whose number is above the logged one, and after a catch-up
 * copy from this leader. Owned by the event loop.
 */
final class CopyComparison {
  private static final Logger LOG = LoggerFactory.getLogger(CopyComparison.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final Leadership leadership;
  private final ReplicaContext context;
  private boolean copyExported;
  private boolean running;

  /** The highest member number that the running pass covers. */
  private long replicaNumber;

  private @Nullable ReplicaId learner;
  private long nextHash;
  private long retryNanos;

  /** Status requests read it on other threads. */
  private volatile boolean hasUnresolvedKey;

  CopyComparison(Leadership leadership) {
    this.leadership = leadership;
    this.context = leadership.context();
  }

  void handleExport() {
    copyExported = true;
  }

  /** Starts a pass if one is due, and returns whether a slice should be compared now. */
  boolean prepareStep() {
    ReplicatedGroup group = context.group();
    Membership membership = group.getMembership();
    if (learner != null && !membership.isLearner(learner)) {
      learner = null;
    }
    ReplicaId currentLearner =
        membership.learners().stream().filter(group.getStatus()::isCurrent).findAny().orElse(null);
    long highestNumber = currentLearner == null ? 0 : currentLearner.number();
    for (ReplicaId voter : membership.voters()) {
      highestNumber = Math.max(highestNumber, voter.number());
    }
    boolean learnerIsCopying = currentLearner == null && !membership.learners().isEmpty();
    if (highestNumber > (running ? replicaNumber : getComparedNumber())
        || (copyExported && !learnerIsCopying)) {
      copyExported = false;
      running = true;
      replicaNumber = highestNumber;
      learner = currentLearner;
      nextHash = 0;
      retryNanos = context.getNanoTime();
    }
    return running && context.getNanoTime() - retryNanos >= 0;
  }

  private long getComparedNumber() {
    return context.getState().repair().lastComparedReplica();
  }

  @Nullable ReplicaId getLearner() {
    return learner;
  }

  boolean hasUnresolvedKey() {
    return hasUnresolvedKey;
  }

  long getNextHash() {
    return nextHash;
  }

  /** Moves past a slice that ends at {@code endHash}, unless it leaves a new member in doubt. */
  CompletableFuture<?> recordSlice(long endHash, SliceRepair.Result result) {
    boolean coversNewMember = replicaNumber > getComparedNumber();
    hasUnresolvedKey = coversNewMember && result.unresolvedCount() > 0;
    if (coversNewMember
        && (result.unresolvedCount() > 0 || (learner != null && !result.learnerAnswered()))) {
      LOG.warn(
          "replica number {} of shard [{}] is not verified below hash {}: {}",
          replicaNumber,
          context.getShardId(),
          endHash,
          result);
      retryNanos = context.getNanoTime() + RETRY_DELAY.toNanos();
      return CompletableFuture.completedFuture(null);
    }
    nextHash = endHash;
    running = context.getState().findRemainder(nextHash) != null;
    return running || !coversNewMember
        ? CompletableFuture.completedFuture(null)
        : leadership
            .queue()
            .submitBackground(() -> List.of(new LogRecord.ReplicaCompared(replicaNumber)));
  }
}
