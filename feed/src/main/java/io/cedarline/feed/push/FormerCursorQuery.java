package io.cedarline.feed.push;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Reads how far the sink of a restored consumer has received the feeds of earlier indices. */
record FormerCursorQuery(ConsumerConfig consumer) {
  /** With {@code from} above {@code start}, a sink without that cursor refuses and stores none. */
  private static final List<SinkBatch> BATCHES =
      List.of(new SinkBatch(HashRange.ALL, 0, 1, 1, List.of()));

  /** Completes with one entry for each former feed, in their order. */
  CompletableFuture<FormerCursors> fetchCursors(SinkClient sinkClient) {
    SinkConfig sink = Objects.requireNonNull(consumer.sink());
    CompletableFuture<FormerCursors> cursors =
        CompletableFuture.completedFuture(FormerCursors.EMPTY);
    for (ConsumerConfig.KeyedFeed feed : consumer.formerFeeds()) {
      cursors =
          cursors.thenCompose(
              known ->
                  sinkClient
                      .append(sink, new AppendRequest(feed.id(), BATCHES))
                      .thenApply(
                          results -> known.withCursor(feed.id(), results.getFirst().cursor())));
    }
    return cursors;
  }

  /**
   * Returns whether the sink needs events of {@code range} that were not restored. It needs no feed
   * before the first of which it has received anything, so a new sink needs none.
   */
  boolean hasGap(FormerCursors cursors, HashRange range) {
    boolean hasStarted = false;
    for (int i = 0; i < cursors.entries().size(); i++) {
      RangePositions positions = cursors.entries().get(i).positions();
      hasStarted |= positions.findMaximum().orElse(0) > 0;
      if (hasStarted
          && consumer.formerFeeds().get(i).lacksEventsFrom(positions.restrictTo(range))) {
        return true;
      }
    }
    return false;
  }
}
