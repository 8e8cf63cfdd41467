package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.MemoryReservation;

/** A read's share of its server's memory. It ends with the request at the latest. Thread-safe. */
public final class ReadReservation implements MemoryReservation {
  private final ByteBudget budget;
  private long reservedBytes;
  private boolean released;

  ReadReservation(ByteBudget budget) {
    this.budget = budget;
  }

  @Override
  public synchronized void reserve(long byteCount) {
    if (released) {
      throw new CedarlineException(ErrorType.REJECTED, "the request has already been answered");
    }
    budget.reserve(byteCount, reservedBytes, ByteBudget.Priority.READ_RESULT);
    reservedBytes += byteCount;
  }

  /** Returns the bytes to the server. Later reservations fail. */
  public synchronized void release() {
    released = true;
    budget.release(reservedBytes);
    reservedBytes = 0;
  }
}
