package io.cedarline.feed.push;

import java.time.Duration;

/**
 * The bytes of events that one request to a sink may carry, so that it passes a slow link within
 * its timeout. The feed loop owns it.
 */
final class RequestSizeLimit {
  /** Three quarters of the timeout of {@link HttpSinkClient}. */
  private static final Duration TARGET_DURATION = Duration.ofSeconds(15);

  private static final int MIN_BYTE_COUNT = BatchCollector.SMALL_REQUEST_BYTE_BUDGET;
  private static final int MAX_BYTE_COUNT = BatchCollector.REQUEST_BYTE_BUDGET;

  private int maxByteCount = MAX_BYTE_COUNT;
  private boolean hasLargeRequestFailed;

  int getMaxByteCount() {
    return maxByteCount;
  }

  /** Halves the limit if two large requests in a row have failed, so that size may be the cause. */
  void recordSlowFailure(int byteCount) {
    if (byteCount <= MIN_BYTE_COUNT) {
      return;
    }
    if (hasLargeRequestFailed) {
      maxByteCount = Math.max(MIN_BYTE_COUNT, Math.min(maxByteCount, byteCount) / 2);
    }
    hasLargeRequestFailed = true;
  }

  /** Raises the limit to what would take {@link #TARGET_DURATION}, at most twice the request. */
  void recordSuccess(int byteCount, Duration duration) {
    hasLargeRequestFailed &= byteCount <= MIN_BYTE_COUNT;
    double factor = Math.min(2, (double) TARGET_DURATION.toNanos() / duration.toNanos());
    maxByteCount = Math.clamp((long) (byteCount * factor), maxByteCount, MAX_BYTE_COUNT);
  }
}
