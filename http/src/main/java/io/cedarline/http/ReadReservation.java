package io.cedarline.http;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.runtime.MemoryReservation;
import java.util.function.LongSupplier;

/** A read's share of its server's memory. It ends with the request at the latest. Thread-safe. */
public final class ReadReservation implements MemoryReservation {
  private final ByteBudget budget;
  private final LongSupplier bodyBytes;
  private long reservedBytes;
  private boolean released;

  ReadReservation(ByteBudget budget, LongSupplier bodyBytes) {
    this.bodyBytes = bodyBytes;
    this.budget = budget;
  }

  @Override
  public synchronized void reserve(long byteCount) {
    if (released) {
      throw new CedarlineException(ErrorType.REJECTED, "the request has already been answered");
    }
    budget.reserveForResults(byteCount, reservedBytes, bodyBytes.getAsLong());
    reservedBytes += byteCount;
  }

  /** Renders the results that it holds. Text beyond their size is reserved before it is written. */
  public RestResponse generateJson(int status, JsonMemory.Content body) {
    return RestResponse.ofJsonBytes(
        status, JsonMemory.generateText(this, getReservedBytes(), body));
  }

  private synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns the bytes to the server, for a read that starts again. */
  public synchronized void resetBytes() {
    budget.release(reservedBytes);
    reservedBytes = 0;
  }

  /** Returns the bytes to the server. Later reservations fail. */
  public synchronized void release() {
    released = true;
    resetBytes();
  }
}
