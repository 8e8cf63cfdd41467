package io.cedarline.feed.push;

import java.time.Duration;

/**
 * Fits the requests to a sink to a slow link: it limits their bytes, and extends the timeout for an
 * event that is too large by itself. The feed loop owns it.
 */
final class RequestSizeLimit {
  /** Three quarters of the timeout of {@link HttpSinkClient}. */
  private static final Duration TARGET_DURATION = Duration.ofSeconds(15);

  private static final int MIN_BYTE_COUNT = BatchCollector.SMALL_REQUEST_BYTE_BUDGET;
  private static final int MAX_BYTE_COUNT = BatchCollector.REQUEST_BYTE_BUDGET;

  private int maxByteCount = MAX_BYTE_COUNT;
  private boolean hasLargeRequestFailed;
  private int timeoutFactor = 1;

  int getMaxByteCount() {
    return maxByteCount;
  }

  /** An event gets at most one timeout for each {@link #MIN_BYTE_COUNT} of its size. */
  int getTimeoutFactor(int largestEventBytes) {
    return Math.clamp(Math.ceilDiv(largestEventBytes, MIN_BYTE_COUNT), 1, timeoutFactor);
  }

  /** Doubles the timeout of large events if no lower limit could halve the request. */
  void recordTimeout(int byteCount, int largestEventBytes) {
    if (largestEventBytes > Math.max(MIN_BYTE_COUNT, byteCount / 2)) {
      timeoutFactor = Math.max(timeoutFactor, 2 * getTimeoutFactor(largestEventBytes));
    }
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

  /**
   * Raises the limit to what would take {@link #TARGET_DURATION}, at most twice the request, and
   * lowers the timeout to what a large event has needed.
   */
  void recordSuccess(int byteCount, int largestEventBytes, Duration duration) {
    if (largestEventBytes > MIN_BYTE_COUNT) {
      timeoutFactor = Math.clamp(duration.dividedBy(TARGET_DURATION) + 1, 1, timeoutFactor);
    }
    hasLargeRequestFailed &= byteCount <= MIN_BYTE_COUNT;
    double factor = Math.min(2, (double) TARGET_DURATION.toNanos() / duration.toNanos());
    maxByteCount = Math.clamp((long) (byteCount * factor), maxByteCount, MAX_BYTE_COUNT);
  }
}
