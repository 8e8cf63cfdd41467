package io.cedarline.search.resident;

import io.cedarline.search.resident.SegmentColumns.ColumnKey;
import java.util.Comparator;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Decides which columns stay in memory. A search needs a column in every segment, so the least used
 * column is evicted from all segments of its index, and only the searches that read it get slower.
 * It returns once it is used much more than columns that together are as large. Thread-safe.
 */
final class ColumnPolicy {
  /** Use counts halve when an evicted column has been asked for this often. */
  private static final int AGING_USE_COUNT = 32;

  /** A column is evicted. */
  static final class EvictedException extends NotResidentException {
    EvictedException() {
      super("columns that are used more take the memory");
    }
  }

  private record ColumnId(UUID indexUuid, ColumnKey key) {}

  private final MemoryBudget budget;
  private final Consumer<ColumnUsage> evictor;
  private final Map<ColumnId, ColumnUsage> usages = new ConcurrentHashMap<>();

  /** {@code evictor} frees a column in every segment. */
  ColumnPolicy(long limitBytes, Consumer<ColumnUsage> evictor) {
    budget = new MemoryBudget(limitBytes);
    this.evictor = evictor;
  }

  long getSizeBytes() {
    return budget.getReservedBytes();
  }

  ColumnUsage getUsage(UUID indexUuid, ColumnKey key) {
    return usages.computeIfAbsent(
        new ColumnId(indexUuid, key), _ -> new ColumnUsage(budget, key.kind().useWeight));
  }

  void removeIndex(UUID indexUuid) {
    usages.keySet().removeIf(id -> id.indexUuid.equals(indexUuid));
  }

  /** Throws {@link EvictedException} if {@code column} is evicted, and must stay so. */
  void admitColumn(ColumnUsage column) {
    if (column.isEvicted()) {
      readmitColumn(column);
    }
  }

  private synchronized void readmitColumn(ColumnUsage column) {
    long availableBytes = budget.getFreeBytes();
    for (ColumnUsage other : usages.values()) {
      availableBytes +=
          2 * other.getPriority() + 2 < column.getPriority() ? other.getSizeBytes() : 0;
    }
    if (availableBytes >= column.getRequiredBytes()) {
      column.setRequiredBytes(0);
      return;
    }
    if (column.getUseCount() >= AGING_USE_COUNT) {
      usages.values().forEach(ColumnUsage::halveUseCount);
    }
    throw new EvictedException();
  }

  /** Evicts the least used column, because {@code loading} lacks {@code byteCount} bytes. */
  synchronized void evictForLoad(ColumnUsage loading, long byteCount) {
    if (budget.getFreeBytes() >= byteCount) {
      return;
    }
    ColumnUsage victim =
        usages.values().stream()
            .filter(other -> other.getSizeBytes() > 0 && !other.isEvicted())
            .filter(other -> other.getPriority() < loading.getPriority())
            .min(Comparator.comparingInt(ColumnUsage::getPriority))
            .orElse(loading);
    long sizeBytes = victim.getSizeBytes() + (victim.equals(loading) ? byteCount : 0);
    evictColumn(victim, sizeBytes);
  }

  /** If {@code lacksMemory}, evicts the columns that no search has used since the last call. */
  synchronized void evictIdleColumns(boolean lacksMemory) {
    for (ColumnUsage column : usages.values()) {
      if (!column.clearRecentUse() && lacksMemory && column.getSizeBytes() > 0) {
        evictColumn(column, column.getSizeBytes());
      }
    }
  }

  private void evictColumn(ColumnUsage column, long sizeBytes) {
    // The margin keeps a column that barely fits from being evicted again by the next merge.
    column.setRequiredBytes(1 + sizeBytes + sizeBytes / 4);
    evictor.accept(column);
  }
}
