package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the bytes that all requests, their results and the unsent responses of a server hold.
 * Thread-safe.
 */
final class ByteBudget {
  /** How much of the budget may be in use for a reservation to succeed, in order of shedding. */
  enum Priority {
    READ_RESULT(2),
    LARGE_BODY(3),
    SMALL_BODY(4);

    private final int quarterCount;

    Priority(int quarterCount) {
      this.quarterCount = quarterCount;
    }
  }

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  ByteBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  long getUsedBytes() {
    return usedBytes.get();
  }

  long getLimitBytes(Priority priority) {
    return maxBytes / 4 * priority.quarterCount;
  }

  /** Returns whether slow clients must give their bytes back, before others are refused. */
  boolean isScarce() {
    return usedBytes.get() > maxBytes / 4;
  }

  /** Returns whether responses other than one of {@code ownBytes} have doubled the budget. */
  boolean isOverdrawn(long ownBytes) {
    return usedBytes.get() - ownBytes > 2 * maxBytes;
  }

  /**
   * Reserves {@code byteCount} for a request that already holds {@code heldBytes}. Throws a 429, or
   * a 413 if the request would not fit even on an idle server.
   */
  void reserve(long byteCount, long heldBytes, Priority priority) {
    reserveWithin(byteCount, heldBytes, getLimitBytes(priority));
  }

  /**
   * Like {@link #reserve}, for the results of a request. Its own {@code bodyBytes} do not reduce
   * their share, as long as an eighth of the budget remains for small bodies.
   */
  void reserveForResults(long byteCount, long heldResultBytes, long bodyBytes) {
    long limit = Math.min(getLimitBytes(Priority.READ_RESULT) + bodyBytes, maxBytes - maxBytes / 8);
    reserveWithin(byteCount, heldResultBytes + bodyBytes, limit);
  }

  private void reserveWithin(long byteCount, long heldBytes, long limit) {
    if (heldBytes + byteCount > limit) {
      throw new CedarlineException(
          ErrorType.CONTENT_TOO_LONG,
          "the request needs more than the %d bytes of memory that this node allows; send or request fewer documents at once"
              .formatted(limit));
    }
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
