package io.cedarline.feed.pull;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reaches the {@link RangeReader} of each shard's leader. Thread-safe and non-blocking. */
public interface RangeReadClient {
  /** Returns the shards that overlap {@code range} as far as this node knows, in range order. */
  List<ShardId> getShards(UUID indexUuid, HashRange range);

  /** Completes within a bounded time, with one page for each shard that overlaps the range. */
  CompletableFuture<List<RangePage>> readRange(RangeRead read);
}
