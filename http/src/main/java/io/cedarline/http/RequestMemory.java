package io.cedarline.http;

import java.util.ArrayList;
import java.util.List;

/** All memory that one request holds until its response is handed to the socket. Thread-safe. */
final class RequestMemory {
  /** Larger bodies are shed earlier, and are processed off the I/O threads. */
  static final int LARGE_BODY_BYTES = 128 << 10;

  private final ByteBudget budget;
  private final List<ReadReservation> reads = new ArrayList<>(1);

  /** Volatile, because a reservation reads it while holding its own lock. */
  private volatile long bodyBytes;

  private boolean released;

  RequestMemory(ByteBudget budget) {
    this.budget = budget;
  }

  long getBodyBytes() {
    return bodyBytes;
  }

  synchronized void reserveForBody(long byteCount) {
    boolean isLarge = bodyBytes + byteCount > LARGE_BODY_BYTES;
    budget.reserve(
        byteCount,
        bodyBytes,
        isLarge ? ByteBudget.Priority.LARGE_BODY : ByteBudget.Priority.SMALL_BODY);
    bodyBytes += byteCount;
  }

  synchronized void releaseBody() {
    budget.release(bodyBytes);
    bodyBytes = 0;
  }

  synchronized ReadReservation openReadReservation() {
    ReadReservation reservation = new ReadReservation(budget, this::getBodyBytes);
    reads.add(reservation);
    if (released) {
      reservation.release();
    }
    return reservation;
  }

  synchronized void release() {
    released = true;
    releaseBody();
    reads.forEach(ReadReservation::release);
  }
}
