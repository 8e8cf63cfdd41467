package io.cedarline.common.runtime;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.function.Supplier;

/** One operation's share of a {@link MemoryPool}. Thread-safe; its own monitor guards the state. */
public final class MemoryAccount implements MemoryReservation, AutoCloseable {
  /** The pool is updated in multiples of this, so that small reservations do not contend. */
  private static final int BLOCK_BYTES = 16 << 10;

  private MemoryPool pool;
  private final String purpose;
  private final long allowanceBytes;
  private long reservedBytes;
  private long pooledBytes;
  private boolean closed;

  MemoryAccount(MemoryPool pool, String purpose, long allowanceBytes) {
    this.pool = pool;
    this.purpose = purpose;
    this.allowanceBytes = allowanceBytes;
  }

  @Override
  public synchronized void reserve(long byteCount) {
    if (closed) {
      throw new CedarlineException(ErrorType.CIRCUIT_BREAKING, purpose + " has already ended");
    }
    resize(reservedBytes + byteCount);
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns reserved bytes. It does nothing after {@link #close}. */
  public synchronized void release(long byteCount) {
    if (!closed) {
      resize(reservedBytes - byteCount);
    }
  }

  /** Calls {@code task}, and releases what it has reserved. Other threads wait meanwhile. */
  public synchronized <T> T callAndRelease(Supplier<T> task) {
    long initialBytes = reservedBytes;
    try {
      return task.get();
    } finally {
      release(reservedBytes - initialBytes);
    }
  }

  /**
   * Counts this account towards the 413 of the request {@code id} from now on, unless it already
   * belongs to a request.
   */
  public synchronized void assignToRequest(long id) {
    pool = pool.assignBytes(id, pooledBytes);
  }

  private void resize(long newBytes) {
    long neededBytes =
        Math.ceilDiv(Math.max(0, newBytes - allowanceBytes), BLOCK_BYTES) * BLOCK_BYTES;
    if (neededBytes > pooledBytes) {
      pool.acquire(purpose, pooledBytes, neededBytes - pooledBytes);
    } else if (neededBytes < pooledBytes) {
      pool.release(pooledBytes - neededBytes);
    }
    pooledBytes = neededBytes;
    reservedBytes = newBytes;
  }

  /** Releases everything. Later reservations fail. */
  @Override
  public synchronized void close() {
    resize(0);
    closed = true;
  }
}
