package io.cedarline.common.runtime;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** A share of the heap that concurrent requests reserve from. Thread-safe. */
public final class MemoryPool {
  /** Larger accounts leave an eighth of the pool free, so that they cannot starve the others. */
  private static final int SMALL_ACCOUNT_BYTES = 1 << 20;

  private static final int THREAD_ALLOWANCE_BYTES = 512 << 10;

  private final String name;
  private final long limitBytes;
  private final AtomicLong usedBytes;
  private final ConcurrentMap<Long, Long> bytesByRequest;
  private final @Nullable Long requestId;

  /** {@code name} appears in refusals, such as {@code "search memory"}. */
  public MemoryPool(String name, long limitBytes) {
    this(name, limitBytes, new AtomicLong(), new ConcurrentHashMap<>(), null);
  }

  private MemoryPool(
      String name,
      long limitBytes,
      AtomicLong usedBytes,
      ConcurrentMap<Long, Long> bytesByRequest,
      @Nullable Long requestId) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
    this.bytesByRequest = bytesByRequest;
    this.requestId = requestId;
  }

  /**
   * Returns a view of this pool for the request {@code id}. If the accounts of all its views alone
   * exceed the limit, they get a 413, because no retry can help. With a null {@code id}, each
   * account is a request.
   */
  public MemoryPool forRequest(@Nullable Long id) {
    return new MemoryPool(name, limitBytes, usedBytes, bytesByRequest, id);
  }

  /**
   * Opens an account, which the caller must close.
   *
   * @param purpose the subject of a refusal, such as {@code "merging the aggregations"}
   * @param allowanceBytes the first bytes, which another limit bounds. An account that stays within
   *     them writes no shared state.
   */
  public MemoryAccount openAccount(String purpose, long allowanceBytes) {
    return new MemoryAccount(this, purpose, allowanceBytes);
  }

  /** Opens an account for one task on a pool thread. The thread count bounds the allowances. */
  public MemoryAccount openThreadAccount(String purpose) {
    return openAccount(purpose, THREAD_ALLOWANCE_BYTES);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the view that holds {@code byteCount}, which were acquired from this one. */
  MemoryPool assignBytes(long id, long byteCount) {
    if (requestId != null) {
      return this;
    }
    if (byteCount > 0) {
      bytesByRequest.merge(id, byteCount, Long::sum);
    }
    return forRequest(id);
  }

  void acquire(String purpose, long heldBytes, long byteCount) {
    if (requestId == null) {
      addUsedBytes(purpose, heldBytes, heldBytes, byteCount);
      return;
    }
    bytesByRequest.compute(
        requestId,
        (_, previous) -> {
          long requestBytes = previous == null ? 0 : previous;
          addUsedBytes(purpose, heldBytes, requestBytes, byteCount);
          return requestBytes + byteCount;
        });
  }

  private void addUsedBytes(String purpose, long heldBytes, long requestBytes, long byteCount) {
    long totalBytes = heldBytes + byteCount;
    long limit = totalBytes > SMALL_ACCOUNT_BYTES ? limitBytes - limitBytes / 8 : limitBytes;
    if (requestBytes + byteCount > limit) {
      throw new CedarlineException(
          ErrorType.CONTENT_TOO_LONG,
          "%s needs more than the %d bytes of %s that a node allows; request less at once, or enlarge the heap"
              .formatted(purpose, limit, name));
    }
    long previousBytes =
        usedBytes.getAndUpdate(used -> used + byteCount > limit ? used : used + byteCount);
    if (previousBytes + byteCount > limit) {
      throw new CedarlineException(
          ErrorType.CIRCUIT_BREAKING,
          "%s needs at least %d bytes of %s, but others hold %d of the node's %d; retry once they have ended"
              .formatted(purpose, totalBytes, name, previousBytes - heldBytes, limit));
    }
  }

  void release(long byteCount) {
    if (requestId == null) {
      usedBytes.addAndGet(-byteCount);
      return;
    }
    bytesByRequest.computeIfPresent(
        requestId,
        (_, requestBytes) -> {
          usedBytes.addAndGet(-byteCount);
          return requestBytes == byteCount ? null : requestBytes - byteCount;
        });
  }
}
