package io.cedarline.storage.document;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnreadableDataException;
import io.cedarline.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Counts the references to a RocksDB object, because a use after free would crash the JVM, and
 * translates RocksDB's exceptions. Thread-safe, and never waits for another thread.
 */
final class NativeGuard {
  interface Query<T> {
    @Nullable T run() throws RocksDBException;
  }

  interface Action {
    void run() throws RocksDBException;
  }

  private static final int MAX_READ_ATTEMPTS = 4;

  /** Short, because the reader may be an event loop. */
  private static final long READ_RETRY_DELAY_NANOS = 20_000_000;

  private final String name;
  private final Runnable destructor;

  /** Includes the owner's reference until {@link #close}. */
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  private final AtomicBoolean closed = new AtomicBoolean();

  NativeGuard(String name, Runnable destructor) {
    this.name = name;
    this.destructor = destructor;
  }

  private static boolean hasCode(RocksDBException failure, Status.Code code) {
    return failure.getStatus() != null && failure.getStatus().getCode() == code;
  }

  static boolean isWriteStall(RocksDBException failure) {
    return hasCode(failure, Status.Code.Incomplete);
  }

  static boolean isIoError(RocksDBException failure) {
    return hasCode(failure, Status.Code.IOError);
  }

  static boolean isDiskFull(RocksDBException failure) {
    Status status = failure.getStatus();
    // A failure to write the options file has only the text of its cause.
    return status != null
        && (status.getSubCode() == Status.SubCode.NoSpace
            || String.valueOf(status.getState()).contains("No space left on device"));
  }

  static RuntimeException translateException(RocksDBException failure) {
    if (isDiskFull(failure)) {
      return new DiskFullException("the document store", new IOException(failure));
    }
    String message = "the document store failed: " + failure.getMessage();
    return hasCode(failure, Status.Code.Corruption)
        ? new CorruptDataException(message, failure)
        : new UncheckedIOException(message, new IOException(failure));
  }

  /** Returns whether to repeat a read that has failed {@code failureCount} times, after a delay. */
  static boolean awaitReadRetry(RocksDBException failure, int failureCount) {
    if (!isIoError(failure) || failureCount >= MAX_READ_ATTEMPTS) {
      return false;
    }
    LockSupport.parkNanos(READ_RETRY_DELAY_NANOS);
    return true;
  }

  /**
   * A block that no attempt can read is as lost as one with a wrong checksum. A lack of file
   * descriptors says nothing about the data.
   */
  static RuntimeException translateReadException(RocksDBException failure) {
    return isIoError(failure)
            && !String.valueOf(failure.getMessage()).contains("Too many open files")
        ? new UnreadableDataException(
            "cannot read the document store: " + failure.getMessage(), failure)
        : translateException(failure);
  }

  private boolean tryAcquire() {
    return !closed.get() && referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void acquire() {
    if (!tryAcquire()) {
      throw new StoreClosedException(name);
    }
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      destructor.run();
    }
  }

  /** Calls {@code query}, which only reads, and repeats it after an I/O error. */
  <T> @Nullable T callRead(Query<T> query) {
    return call(() -> readWithRetries(query), NativeGuard::translateReadException);
  }

  private static <T> @Nullable T readWithRetries(Query<T> query) throws RocksDBException {
    for (int attempt = 1; ; attempt++) {
      try {
        return query.run();
      } catch (RocksDBException e) {
        if (!awaitReadRetry(e, attempt)) {
          throw e;
        }
      }
    }
  }

  private <T> @Nullable T call(
      Query<T> query, Function<RocksDBException, RuntimeException> translator) {
    acquire();
    try {
      return query.run();
    } catch (RocksDBException e) {
      throw closed.get() || hasCode(e, Status.Code.ShutdownInProgress)
          ? new StoreClosedException(name)
          : translator.apply(e);
    } finally {
      release();
    }
  }

  /** Returns null if the object is closed or {@code query} fails. */
  <T> @Nullable T tryCall(Query<T> query) {
    if (!tryAcquire()) {
      return null;
    }
    try {
      return query.run();
    } catch (RocksDBException _) {
      return null;
    } finally {
      release();
    }
  }

  void run(Action action) {
    call(
        () -> {
          action.run();
          return null;
        },
        NativeGuard::translateException);
  }

  /** Refuses new calls. The release of the last reference runs the destructor. */
  void close() {
    if (closed.compareAndSet(false, true)) {
      release();
    }
  }
}
