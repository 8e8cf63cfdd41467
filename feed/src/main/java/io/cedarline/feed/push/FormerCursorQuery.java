package io.cedarline.feed.push;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ConsumerConfig.KeyedFeed;
import io.cedarline.feed.FeedErrors;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.RestoredBacklog;
import io.cedarline.feed.SinkClient;
import io.cedarline.feed.SinkConfig;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.Epochs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * How far the sink of a restored consumer has received the feeds of earlier indices.
 *
 * @param results one for each former feed, in their order
 * @param hasOtherRestore whether another restore holds a {@link RestoreMarker} of those feeds
 */
record FormerCursorQuery(
    ConsumerConfig consumer, List<BatchResult> results, boolean hasOtherRestore) {
  /** Sends one request at a time. */
  static CompletableFuture<FormerCursorQuery> fetchCursors(
      ConsumerConfig consumer, SinkClient sinkClient) {
    SinkConfig sink = Objects.requireNonNull(consumer.sink());
    List<BatchResult> results = new ArrayList<>();
    CompletableFuture<Void> queries = CompletableFuture.completedFuture(null);
    for (KeyedFeed feed : consumer.formerFeeds()) {
      queries =
          queries
              .thenCompose(_ -> sinkClient.fetchCursor(sink, feed.id()))
              .thenAccept(results::add);
    }
    List<Boolean> acquisitions = new ArrayList<>();
    for (KeyedFeed feed : new RestoredBacklog(consumer).listSourceFeeds()) {
      RestoreMarker marker = new RestoreMarker(consumer, feed.id(), sinkClient);
      queries = queries.thenCompose(_ -> marker.tryAcquire()).thenAccept(acquisitions::add);
    }
    return queries.thenApply(
        _ -> new FormerCursorQuery(consumer, results, acquisitions.contains(false)));
  }

  /**
   * Returns the cursors by which {@code range} skips restored events, or throws if the sink could
   * miss or repeat one. It needs no feed before the first of which it has received anything, so a
   * new sink needs none, unless it mirrors a snapshot.
   *
   * @param hasOwnEvents whether the sink's cursor for this consumer has moved, which shows that an
   *     earlier leader has accepted its former cursors
   */
  FormerCursors verifyCursors(HashRange range, boolean hasOwnEvents) {
    Action action = consumer.findResolutionAction();
    if (action == null && hasOwnEvents) {
      action = Action.ADOPT;
    }
    RestoredBacklog backlog = new RestoredBacklog(consumer);
    FormerCursors cursors = FormerCursors.EMPTY;
    boolean hasStarted = consumer.registration().start().equals(ConsumerStart.SNAPSHOT);
    for (int i = 0; i < results.size(); i++) {
      KeyedFeed feed = consumer.formerFeeds().get(i);
      BatchResult result = results.get(i);
      RangePositions positions = result.cursor().restrictTo(range);
      hasStarted |= result.cursor().findMaximum().orElse(0) > 0;
      if (hasStarted && feed.lacksEventsFrom(positions)) {
        throw new CedarlineException(
            FeedErrors.HISTORY_TRIMMED,
            "the sink lacks events that it had at the cluster's backup; restore a newer backup"
                + " of the sink, or create the consumer again and accept the gap");
      }
      RangePositions epochIds =
          Epochs.extractIds(
              Objects.requireNonNullElse(result.tokens(), RangePositions.EMPTY), positions);
      cursors =
          cursors.withCursor(feed.id(), backlog.verifyCursor(feed, positions, epochIds, action));
    }
    if (hasOtherRestore && !hasOwnEvents) {
      throw new CedarlineException(
          CursorResolution.UNVERIFIED_CURSOR,
          ("another restore has already delivered restored events to this sink. If the sink has"
                  + " all of them, send %s. Otherwise send %s, which repeats those that it has,"
                  + " with the same [event_id]")
              .formatted(
                  Action.SKIP.formatRequest(consumer.name()),
                  Action.REPLAY.formatRequest(consumer.name())));
    }
    return cursors;
  }
}
