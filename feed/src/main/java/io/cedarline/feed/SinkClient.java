package io.cedarline.feed;

import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Sends append requests to sinks. Thread-safe and non-blocking. */
@FunctionalInterface
public interface SinkClient {
  /**
   * Completes within a bounded time, with one result per batch or with a failure. After a failure,
   * the sink may have appended the batches, or may still do so.
   */
  CompletableFuture<List<BatchResult>> append(SinkConfig sink, AppendRequest request);
}
