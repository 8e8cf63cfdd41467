package io.cedarline.feed.push;

import io.cedarline.common.index.Limits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Limits the bytes of events that a node's append requests hold. The feed loop owns the state. */
final class RequestBudget {
  /** A request can exceed its byte budget by one event with two documents. */
  static final long RESERVATION_BYTES =
      BatchCollector.REQUEST_BYTE_BUDGET + 2L * Limits.MAX_DOCUMENT_BYTES;

  /** The sender of requests. */
  interface Holder {
    /** Returns a key that the holders share whose sinks are likely to hang together. */
    String getFailureDomain();
  }

  private record Waiter(Holder holder, Runnable onReserved) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final Map<Holder, Long> byteCountsByHolder = new HashMap<>();

  /** The holders of bytes that they have waited for, because they cannot send a small request. */
  private final Set<Holder> admittedWaiters = new HashSet<>();

  private final long headroomBytes;
  private long freeByteCount;

  /** The further {@code headroomBytes} are for waiters, one of each failure domain at a time. */
  RequestBudget(long byteCount, long headroomBytes) {
    freeByteCount = byteCount;
    this.headroomBytes = headroomBytes;
  }

  /** Reserves {@link #RESERVATION_BYTES} unless that would have to wait. */
  boolean tryReserve(Holder holder) {
    boolean isAvailable = freeByteCount > 0 && waiters.isEmpty();
    if (isAvailable) {
      addBytes(holder, RESERVATION_BYTES);
    }
    return isAvailable;
  }

  /**
   * Runs {@code onReserved} once it has {@link #RESERVATION_BYTES}: from the headroom, or else in
   * the order of the calls.
   */
  void reserve(Holder holder, Runnable onReserved) {
    waiters.add(new Waiter(holder, onReserved));
    release(holder, 0);
  }

  void release(Holder holder, long byteCount) {
    addBytes(holder, -byteCount);
    for (Waiter waiter = findNextWaiter(); waiter != null; waiter = findNextWaiter()) {
      waiters.remove(waiter);
      admittedWaiters.add(waiter.holder);
      addBytes(waiter.holder, RESERVATION_BYTES);
      waiter.onReserved.run();
    }
  }

  private void addBytes(Holder holder, long byteCount) {
    freeByteCount -= byteCount;
    if (byteCountsByHolder.merge(holder, byteCount, Long::sum) == 0) {
      byteCountsByHolder.remove(holder);
      admittedWaiters.remove(holder);
    }
  }

  private @Nullable Waiter findNextWaiter() {
    if (freeByteCount > 0 || waiters.isEmpty()) {
      return waiters.peek();
    }
    if (freeByteCount + headroomBytes <= 0) {
      return null;
    }
    Set<String> busyDomains =
        admittedWaiters.stream().map(Holder::getFailureDomain).collect(Collectors.toSet());
    return waiters.stream()
        .filter(waiter -> !busyDomains.contains(waiter.holder.getFailureDomain()))
        .findFirst()
        .orElse(null);
  }
}
