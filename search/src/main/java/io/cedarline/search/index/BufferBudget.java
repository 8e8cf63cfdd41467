package io.cedarline.search.index;

import java.util.HashMap;
import java.util.Map;

/** Bounds what all index writers of a node buffer between their batches. Thread-safe. */
final class BufferBudget {
  private final long limitBytes;
  private final Map<SearchIndexId, Long> bytesByIndex = new HashMap<>();
  private long usedBytes;

  BufferBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Sets the buffer size of {@code id}. If that does not fit, it counts as 0 and must be flushed.
   */
  synchronized boolean tryResize(SearchIndexId id, long byteCount) {
    release(id);
    if (usedBytes + byteCount > limitBytes) {
      return false;
    }
    bytesByIndex.put(id, byteCount);
    usedBytes += byteCount;
    return true;
  }

  synchronized void release(SearchIndexId id) {
    Long byteCount = bytesByIndex.remove(id);
    usedBytes -= byteCount == null ? 0 : byteCount;
  }
}
