package io.cedarline.search.resident;

import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** The memory and the recent use of one column in all segments of one index. Thread-safe. */
final class ColumnUsage {
  /** Searches of a busy column then only read the counter. */
  static final int MAX_USE_COUNT = 255;

  private final MemoryBudget budget;
  private final TermDictionaries dictionaries;
  private final AtomicInteger useCount = new AtomicInteger();
  private final int useWeight;
  private final AtomicBoolean hasRecentUse = new AtomicBoolean(true);

  /** Zero unless the column is evicted. */
  private volatile long requiredBytes;

  ColumnUsage(MemoryBudget sharedBudget, int useWeight) {
    this.useWeight = useWeight;
    budget = new MemoryBudget(sharedBudget);
    dictionaries = new TermDictionaries(budget);
  }

  MemoryBudget getBudget() {
    return budget;
  }

  TermDictionaries getDictionaries() {
    return dictionaries;
  }

  long getSizeBytes() {
    return budget.getReservedBytes();
  }

  void recordUse() {
    if (useCount.get() < MAX_USE_COUNT) {
      useCount.incrementAndGet();
    }
    if (!hasRecentUse.get()) {
      hasRecentUse.set(true);
    }
  }

  /** Returns whether the column was used since the last call. */
  boolean clearRecentUse() {
    return hasRecentUse.getAndSet(false);
  }

  /** Columns with a lower priority are evicted first. */
  int getPriority() {
    return useWeight * getUseCount();
  }

  int getUseCount() {
    return useCount.get();
  }

  void halveUseCount() {
    useCount.updateAndGet(count -> count / 2);
  }

  boolean isEvicted() {
    return requiredBytes > 0;
  }

  /** Returns the memory that must be available before an evicted column is loaded again. */
  long getRequiredBytes() {
    return requiredBytes;
  }

  void setRequiredBytes(long byteCount) {
    requiredBytes = byteCount;
  }
}
