package io.cedarline.cluster.document;

import io.cedarline.common.id.ShardId;
import java.util.HashMap;
import java.util.Map;

/**
 * Bounds the bytes of the writes that a node coordinates. A shard may hold no more than remains
 * free, so the writes that wait for an unavailable shard leave room for the others. Thread-safe.
 */
final class WriteBudget {
  private final long limitBytes;
  private final Map<ShardId, Long> bytesByShard = new HashMap<>();
  private long usedBytes;

  WriteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** An idle node admits a batch of any size, which would otherwise never succeed. */
  synchronized boolean tryAcquire(ShardId shardId, long byteCount) {
    long shardBytes = bytesByShard.getOrDefault(shardId, 0L) + byteCount;
    if (usedBytes > 0 && shardBytes > limitBytes - usedBytes) {
      return false;
    }
    bytesByShard.put(shardId, shardBytes);
    usedBytes += byteCount;
    return true;
  }

  synchronized void release(ShardId shardId, long byteCount) {
    bytesByShard.computeIfPresent(
        shardId, (_, held) -> held == byteCount ? null : held - byteCount);
    usedBytes -= byteCount;
  }

  long getLimitBytes() {
    return limitBytes;
  }
}
