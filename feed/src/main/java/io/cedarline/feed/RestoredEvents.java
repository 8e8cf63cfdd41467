package io.cedarline.feed;

import io.cedarline.shard.ShardReplica;
import java.util.concurrent.CompletableFuture;

/** Locates the restored events in a shard's log, where they precede all others. */
public final class RestoredEvents {
  private static final int PROBE_PAGE_BYTES = 128 << 10;

  private RestoredEvents() {}

  /** Completes with whether the shard has a restored event at or after {@code position}. */
  public static CompletableFuture<Boolean> existFrom(ShardReplica replica, long position) {
    if (position >= replica.getFeedState().nextSequence()) {
      return CompletableFuture.completedFuture(false);
    }
    return replica
        .readEvents(position, Integer.MAX_VALUE, PROBE_PAGE_BYTES)
        .thenCompose(
            page ->
                // After a split, a page omits the sibling's events.
                page.events().isEmpty()
                    ? existFrom(replica, page.nextSequence())
                    : CompletableFuture.completedFuture(page.events().getFirst().source() != null));
  }

  /** Completes with the lowest position from {@code from} on that follows all restored events. */
  public static CompletableFuture<Long> findEnd(ShardReplica replica, long from) {
    return searchEnd(replica, from, replica.getFeedState().nextSequence());
  }

  private static CompletableFuture<Long> searchEnd(ShardReplica replica, long low, long high) {
    if (low >= high) {
      return CompletableFuture.completedFuture(low);
    }
    long middle = (low + high) >>> 1;
    return existFrom(replica, middle)
        .thenCompose(
            exist ->
                exist ? searchEnd(replica, middle + 1, high) : searchEnd(replica, low, middle));
  }
}
