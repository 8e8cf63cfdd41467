package io.cedarline.shard;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.ShardId;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds the bytes of one kind of request on a node. A shard may hold no more than remains free, so
 * the requests that wait for a stalled shard leave room for the others. Thread-safe.
 */
public final class ShardBudget {
  private final String requestKind;
  private final long limitBytes;
  private final Map<ShardId, Long> bytesByShard = new HashMap<>();
  private long usedBytes;

  /** {@code requestKind} is a plural noun for error messages. */
  public ShardBudget(String requestKind, long limitBytes) {
    this.requestKind = requestKind;
    this.limitBytes = limitBytes;
  }

  /** Starts {@code request} and holds {@code byteCount} until it completes, or fails with a 429. */
  public <T> CompletableFuture<T> admit(
      ShardId shardId, long byteCount, Supplier<CompletableFuture<T>> request) {
    if (!tryAcquire(shardId, byteCount)) {
      return CompletableFuture.failedFuture(
          new CedarlineException(
              ErrorType.REJECTED,
              "too many %s are in flight on this node: %d more bytes for shard [%s] exceed its share of %d"
                  .formatted(requestKind, byteCount, shardId.range(), limitBytes)));
    }
    return request.get().whenComplete((_, _) -> release(shardId, byteCount));
  }

  /** An idle node admits a request of any size, which would otherwise never succeed. */
  private synchronized boolean tryAcquire(ShardId shardId, long byteCount) {
    long shardBytes = bytesByShard.getOrDefault(shardId, 0L) + byteCount;
    if (usedBytes > 0 && shardBytes > limitBytes - usedBytes) {
      return false;
    }
    bytesByShard.put(shardId, shardBytes);
    usedBytes += byteCount;
    return true;
  }

  private synchronized void release(ShardId shardId, long byteCount) {
    bytesByShard.computeIfPresent(
        shardId, (_, held) -> held == byteCount ? null : held - byteCount);
    usedBytes -= byteCount;
  }
}
