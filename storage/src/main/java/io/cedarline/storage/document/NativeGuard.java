package io.cedarline.storage.document;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.DiskFullException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Keeps a RocksDB object alive while calls use it, because a use after free would crash the JVM,
 * and translates RocksDB's exceptions. Thread-safe; calls on one guard must not nest.
 */
final class NativeGuard {
  interface Query<T> {
    @Nullable T run() throws RocksDBException;
  }

  interface Action {
    void run() throws RocksDBException;
  }

  private final String name;
  private final StampedLock lock = new StampedLock();

  /** Guarded by {@code lock}. */
  private boolean closed;

  NativeGuard(String name) {
    this.name = name;
  }

  static boolean isDiskFull(RocksDBException failure) {
    Status status = failure.getStatus();
    return status != null && status.getSubCode() == Status.SubCode.NoSpace;
  }

  static RuntimeException translateException(RocksDBException failure) {
    if (isDiskFull(failure)) {
      return new DiskFullException("the document store", new IOException(failure));
    }
    String message = "the document store failed: " + failure.getMessage();
    Status status = failure.getStatus();
    return status != null && status.getCode() == Status.Code.Corruption
        ? new CorruptDataException(message, failure)
        : new UncheckedIOException(message, new IOException(failure));
  }

  <T> @Nullable T call(Query<T> query) {
    long stamp = lock.readLock();
    try {
      if (closed) {
        throw new IllegalStateException("the " + name + " is closed");
      }
      return query.run();
    } catch (RocksDBException e) {
      throw translateException(e);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  void run(Action action) {
    call(
        () -> {
          action.run();
          return null;
        });
  }

  /** Waits for running calls, then runs {@code release}, unless the guard is already closed. */
  void close(Runnable release) {
    long stamp = lock.writeLock();
    try {
      if (!closed) {
        closed = true;
        release.run();
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
