package io.cedarline.feed;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.FeedId;
import io.cedarline.common.sink.SinkBatch;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends append requests to sinks. Thread-safe and non-blocking. */
@FunctionalInterface
public interface SinkClient {
  /**
   * Completes within a bounded time, with one result per batch or with a failure. After a failure,
   * the sink may have appended the batches, or may still do so.
   *
   * @param timeoutFactor multiplies the client's timeout, after which the failure has a {@link
   *     java.util.concurrent.TimeoutException} as its cause
   */
  CompletableFuture<List<BatchResult>> append(
      SinkConfig sink, AppendRequest request, int timeoutFactor);

  /** Appends with the client's own timeout. */
  default CompletableFuture<List<BatchResult>> append(SinkConfig sink, AppendRequest request) {
    return append(sink, request, 1);
  }

  /** Reads the whole cursor of {@code feed}, with position 0 where the sink has none. */
  default CompletableFuture<BatchResult> fetchCursor(SinkConfig sink, FeedId feed) {
    // With [from] above [start], a sink without that cursor refuses the batch and stores none.
    SinkBatch query = new SinkBatch(HashRange.ALL, 0, 1, 1, List.of());
    return append(sink, new AppendRequest(feed, List.of(query))).thenApply(List::getFirst);
  }
}
