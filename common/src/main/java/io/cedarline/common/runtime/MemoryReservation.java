package io.cedarline.common.runtime;

/** The heap that one read holds for its results until its response is sent. Thread-safe. */
@FunctionalInterface
public interface MemoryReservation {
  /**
   * Adds {@code byteCount} to the reservation. Call it before asking other nodes for the bytes.
   * Throws a 429 if they are not free now, and a 413 if they never can be.
   */
  void reserve(long byteCount);
}
