package io.cedarline.feed.push;

import io.cedarline.common.index.Limits;
import java.util.ArrayDeque;
import java.util.Queue;

/** Limits the bytes of events that a node's append requests hold. The feed loop owns the state. */
final class RequestBudget {
  /** A request can exceed its byte budget by one event with two documents. */
  static final long RESERVATION_BYTES =
      BatchCollector.REQUEST_BYTE_BUDGET + 2L * Limits.MAX_DOCUMENT_BYTES;

  private final Queue<Runnable> waiters = new ArrayDeque<>();
  private long freeByteCount;

  RequestBudget(long byteCount) {
    freeByteCount = byteCount;
  }

  /** Reserves {@link #RESERVATION_BYTES} unless that would have to wait. */
  boolean tryReserve() {
    boolean isAvailable = freeByteCount > 0 && waiters.isEmpty();
    if (isAvailable) {
      freeByteCount -= RESERVATION_BYTES;
    }
    return isAvailable;
  }

  /** Runs {@code onReserved} once it has {@link #RESERVATION_BYTES}, in the order of the calls. */
  void reserve(Runnable onReserved) {
    waiters.add(onReserved);
    release(0);
  }

  void release(long byteCount) {
    freeByteCount += byteCount;
    while (freeByteCount > 0 && !waiters.isEmpty()) {
      freeByteCount -= RESERVATION_BYTES;
      waiters.remove().run();
    }
  }
}
