package io.cedarline.feed.pull;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.shard.ShardListener;
import io.cedarline.shard.ShardReplica;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The long polls that wait for a local shard's next record. Thread-safe: the feed loop owns the
 * state, and other threads only check whether a shard has waiters.
 */
public final class CommitWaiters implements ShardListener {
  private static final int MAX_WAITER_COUNT = 16_384;

  private record Waiter(long sequence, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final Map<ShardId, Set<Waiter>> waitersByShard = new ConcurrentHashMap<>();
  private int waiterCount;

  public CommitWaiters(EventLoop loop) {
    this.loop = loop;
  }

  /** Completes when the record {@code sequence} exists, the role changes or the timeout passes. */
  CompletableFuture<Void> awaitRecord(ShardReplica replica, long sequence, Duration timeout) {
    Waiter waiter = new Waiter(sequence, new CompletableFuture<>());
    loop.execute(() -> addWaiter(replica, waiter, timeout));
    return waiter.future();
  }

  private void addWaiter(ShardReplica replica, Waiter waiter, Duration timeout) {
    if (waiterCount >= MAX_WAITER_COUNT) {
      String reason = MAX_WAITER_COUNT + " feed reads are already waiting on this node";
      waiter.future().completeExceptionally(new CedarlineException(ErrorType.REJECTED, reason));
      return;
    }
    ShardId shardId = replica.getShardId();
    waitersByShard.computeIfAbsent(shardId, _ -> new LinkedHashSet<>()).add(waiter);
    waiterCount++;
    EventLoop.Timer timer = loop.schedule(timeout, () -> releaseWaiter(shardId, waiter));
    waiter.future().thenRun(timer::cancel);
    // Checked after the waiter is visible to onApply, so that no commit is missed.
    if (replica.getFeedState().nextSequence() > waiter.sequence()) {
      releaseWaiter(shardId, waiter);
    }
  }

  private void releaseWaiter(ShardId shardId, Waiter waiter) {
    Set<Waiter> waiters = waitersByShard.get(shardId);
    if (waiters != null && waiters.remove(waiter)) {
      waiterCount--;
      if (waiters.isEmpty()) {
        waitersByShard.remove(shardId);
      }
      waiter.future().complete(null);
    }
  }

  private void releaseWaitersBelow(ShardId shardId, long sequence) {
    for (Waiter waiter : List.copyOf(waitersByShard.getOrDefault(shardId, Set.of()))) {
      if (waiter.sequence() < sequence) {
        releaseWaiter(shardId, waiter);
      }
    }
  }

  @Override
  public void onApply(ShardReplica replica) {
    if (waitersByShard.containsKey(replica.getShardId())) {
      long nextSequence = replica.getFeedState().nextSequence();
      loop.execute(() -> releaseWaitersBelow(replica.getShardId(), nextSequence));
    }
  }

  @Override
  public void onRoleChange(ShardReplica replica) {
    loop.execute(() -> releaseWaitersBelow(replica.getShardId(), Long.MAX_VALUE));
  }
}
