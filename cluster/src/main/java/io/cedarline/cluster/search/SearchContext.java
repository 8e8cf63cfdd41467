package io.cedarline.cluster.search;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.search.request.SearchRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** What the phases of one search share. */
record SearchContext(
    SearchRequest request,
    SearchOptions options,
    MemoryReservation memory,
    long startNanos,
    ReplicaSelector selector,
    SearchClient client,
    MetadataClient metadata,
    Clock clock,
    EventLoop loop) {

  /** How long past the search's timeout a node may take to deliver what it has found. */
  private static final Duration RESPONSE_GRACE = Duration.ofSeconds(1);

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  CompletableFuture<Empty> waitBeforeRetry() {
    CompletableFuture<Empty> elapsed = new CompletableFuture<>();
    loop.schedule(RETRY_DELAY, () -> elapsed.complete(Empty.INSTANCE));
    return elapsed;
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(clock.getNanoTime() - startNanos);
  }

  Duration getRemainingTime() {
    Duration remaining = request.timeout().minus(getElapsedTime());
    return remaining.isNegative() ? Duration.ZERO : remaining;
  }

  Duration getResponseTimeout() {
    return getRemainingTime().plus(RESPONSE_GRACE);
  }
}
