package io.cedarline.search.resident;

import java.util.concurrent.atomic.AtomicLong;

/** A number of bytes that threads reserve and release. Thread-safe. */
final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong reservedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void reserve(long byteCount) {
    if (reservedBytes.addAndGet(byteCount) > limitBytes) {
      release(byteCount);
      throw new NotResidentException("the limit of " + limitBytes + " bytes is reached");
    }
  }

  void release(long byteCount) {
    reservedBytes.addAndGet(-byteCount);
  }

  long getReservedBytes() {
    return reservedBytes.get();
  }
}
