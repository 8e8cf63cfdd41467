package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the bytes that all requests and unsent responses of a server hold. Large bodies may fill
 * only three quarters of it, so that they cannot lock out small requests. Thread-safe.
 */
final class ByteBudget {
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the size of the largest body that fits when nothing else is in flight. */
  long getMaxLargeBytes() {
    return maxBytes / 4 * 3;
  }

  /** Reserves {@code byteCount} for a request body, or throws a 429. */
  void reserve(long byteCount, boolean isLargeBody) {
    long limit = isLargeBody ? getMaxLargeBytes() : maxBytes;
    if (usedBytes.addAndGet(byteCount) > limit) {
      release(byteCount);
      throw new CedarlineException(
          ErrorType.REJECTED,
          "requests in flight exceed the limit of " + limit + " bytes; retry after a delay");
    }
  }

  /** Counts a response, which cannot be refused because its request has already had its effect. */
  void reserveUnconditionally(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void release(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }
}
