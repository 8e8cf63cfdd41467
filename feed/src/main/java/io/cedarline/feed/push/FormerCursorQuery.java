package io.cedarline.feed.push;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import io.cedarline.shard.consumer.ConsumerStart;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads how far the sink of a restored consumer has received the feeds of earlier indices. */
record FormerCursorQuery(ConsumerConfig consumer) {
  /** With {@code from} above {@code start}, a sink without that cursor refuses and stores none. */
  private static final List<SinkBatch> BATCHES =
      List.of(new SinkBatch(HashRange.ALL, 0, 1, 1, List.of()));

  /** Completes with one result for each former feed, in their order. */
  CompletableFuture<List<BatchResult>> fetchCursors(SinkClient sinkClient) {
    SinkConfig sink = Objects.requireNonNull(consumer.sink());
    List<BatchResult> results = new ArrayList<>();
    CompletableFuture<Void> queries = CompletableFuture.completedFuture(null);
    for (ConsumerConfig.KeyedFeed feed : consumer.formerFeeds()) {
      queries =
          queries
              .thenCompose(_ -> sinkClient.append(sink, new AppendRequest(feed.id(), BATCHES)))
              .thenAccept(results::addAll);
    }
    return queries.thenApply(_ -> results);
  }

  FormerCursors extractCursors(List<BatchResult> results) {
    FormerCursors cursors = FormerCursors.EMPTY;
    for (int i = 0; i < results.size(); i++) {
      cursors = cursors.withCursor(consumer.formerFeeds().get(i).id(), results.get(i).cursor());
    }
    return cursors;
  }

  /**
   * Returns why the sink would miss events of {@code range}, or null. It needs no feed before the
   * first of which it has received anything, so a new sink needs none, unless it mirrors a
   * snapshot.
   */
  @Nullable String findProblem(List<BatchResult> results, HashRange range, UUID sinkId) {
    boolean hasStarted = consumer.registration().start().equals(ConsumerStart.SNAPSHOT);
    for (int i = 0; i < results.size(); i++) {
      ConsumerConfig.KeyedFeed feed = consumer.formerFeeds().get(i);
      BatchResult result = results.get(i);
      hasStarted |= result.cursor().findMaximum().orElse(0) > 0;
      if (hasStarted && feed.lacksEventsFrom(result.cursor().restrictTo(range))) {
        return "the sink lacks events that it had at the cluster's backup; restore a newer backup"
            + " of the sink, or create the consumer again and accept the gap";
      }
      if (feed.timelines().stream()
          .anyMatch(
              timeline ->
                  timeline.range().overlaps(range) && timeline.refusesSink(sinkId, result))) {
        return "the sink's cursor for former consumer [%s] follows other events than those of the backup, as after an edit of the sink or a start from old disks; restore a backup of the sink from before that, or set another sink"
            .formatted(feed.id().consumerUuid());
      }
    }
    return null;
  }
}
