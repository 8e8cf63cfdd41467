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
  /** Single edits pass a full share while they hold at most this fraction of what remains free. */
  private static final int SINGLE_EDIT_DIVISOR = 8;

  private final String requestKind;
  private final long limitBytes;
  private final Map<ShardId, Long> bytesByShard = new HashMap<>();
  private final Map<ShardId, Long> singleEditBytesByShard = new HashMap<>();
  private long usedBytes;

  /** {@code requestKind} is a plural noun for error messages. */
  public ShardBudget(String requestKind, long limitBytes) {
    this.requestKind = requestKind;
    this.limitBytes = limitBytes;
  }

  /** Starts {@code request} and holds {@code byteCount} until it completes, or fails with a 429. */
  public <T> CompletableFuture<T> admit(
      ShardId shardId, long byteCount, Supplier<CompletableFuture<T>> request) {
    return admit(shardId, byteCount, false, request);
  }

  /** Like {@link #admit(ShardId, long, Supplier)}, but bulks cannot displace a single edit. */
  public <T> CompletableFuture<T> admit(
      ShardId shardId,
      long byteCount,
      boolean isSingleEdit,
      Supplier<CompletableFuture<T>> request) {
    long singleEditByteCount = isSingleEdit ? byteCount : 0;
    if (!tryAcquire(shardId, byteCount, singleEditByteCount)) {
      return CompletableFuture.failedFuture(
          new CedarlineException(
              ErrorType.REJECTED,
              "too many %s are in flight on this node: %d more bytes for shard [%s] exceed its share of %d"
                  .formatted(requestKind, byteCount, shardId.range(), limitBytes)));
    }
    return request
        .get()
        .whenComplete((_, _) -> addBytes(shardId, -byteCount, -singleEditByteCount));
  }

  /** An idle node admits a request of any size, which would otherwise never succeed. */
  private synchronized boolean tryAcquire(
      ShardId shardId, long byteCount, long singleEditByteCount) {
    long freeBytes = limitBytes - usedBytes;
    boolean fitsShare = bytesByShard.getOrDefault(shardId, 0L) + byteCount <= freeBytes;
    boolean fitsSingleEditShare =
        singleEditByteCount > 0
            && singleEditBytesByShard.getOrDefault(shardId, 0L) + singleEditByteCount
                <= freeBytes / SINGLE_EDIT_DIVISOR;
    if (usedBytes > 0 && !fitsShare && !fitsSingleEditShare) {
      return false;
    }
    addBytes(shardId, byteCount, singleEditByteCount);
    return true;
  }

  private synchronized void addBytes(ShardId shardId, long byteCount, long singleEditByteCount) {
    addShardBytes(bytesByShard, shardId, byteCount);
    addShardBytes(singleEditBytesByShard, shardId, singleEditByteCount);
    usedBytes += byteCount;
  }

  private static void addShardBytes(Map<ShardId, Long> heldBytes, ShardId shardId, long byteCount) {
    if (heldBytes.merge(shardId, byteCount, Long::sum) == 0) {
      heldBytes.remove(shardId);
    }
  }
}
