package io.cedarline.feed.pull;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FeedErrors;
import java.util.concurrent.CompletableFuture;

/** Admits and starts the reads that this node coordinates. Thread-safe; the loop owns the state. */
public final class PullCoordinator {
  private static final int MAX_ACTIVE_READ_COUNT = 256;

  private final EventLoop loop;
  private final RangeReadClient client;
  private final UnresponsiveRanges unresponsive = new UnresponsiveRanges();
  private int activeReadCount;

  public PullCoordinator(EventLoop loop, RangeReadClient client) {
    this.loop = loop;
    this.client = client;
  }

  /**
   * Fails with a 400 for an invalid cursor, 409 while paused, 410 below retained history or 429.
   */
  public CompletableFuture<PullResult> readEvents(ConsumerConfig consumer, PullRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> startRead(consumer, request), loop);
  }

  private CompletableFuture<PullResult> startRead(ConsumerConfig consumer, PullRequest request) {
    FeedCursor cursor =
        request.cursor() == null
            ? new FeedCursor(HashRange.ALL, RangePositions.EMPTY)
            : FeedCursor.decode(request.cursor(), consumer);
    if (request.slice() != null) {
      cursor = cursor.restrictTo(request.slice());
    }
    if (consumer.paused()) {
      throw new CedarlineException(
          FeedErrors.CONSUMER_PAUSED, "consumer [" + consumer.name() + "] is paused");
    }
    if (activeReadCount >= MAX_ACTIVE_READ_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED, MAX_ACTIVE_READ_COUNT + " feed reads are in progress on this node");
    }
    CompletableFuture<PullResult> result =
        new PullOperation(consumer, cursor, request, loop, client, unresponsive).start();
    activeReadCount++;
    return result.whenComplete((_, _) -> activeReadCount--);
  }
}
