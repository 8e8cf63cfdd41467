package io.cedarline.storage.document;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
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

  /** A block that cannot be read is as lost as one with a wrong checksum. */
  static RuntimeException translateReadException(RocksDBException failure) {
    return hasCode(failure, Status.Code.IOError)
        ? new CorruptDataException(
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

  /** Calls {@code query}, which only reads. */
  <T> @Nullable T callRead(Query<T> query) {
    return call(query, NativeGuard::translateReadException);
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
