package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;

/** The columns of one segment, each loaded on first use and kept until it closes. Thread-safe. */
public final class SegmentColumns {
  private final MemoryBudget budget;
  private final Map<String, NumericColumn> numbers = new ConcurrentHashMap<>();
  private final Map<String, TextColumn> texts = new ConcurrentHashMap<>();

  /** Guarded by this. */
  private long reservedBytes;

  /** Reads a column, and passes the size of each array to {@code reserver} before allocating it. */
  @FunctionalInterface
  private interface Loader<C> {
    C load(LeafReader reader, String field, LongConsumer reserver) throws IOException;
  }

  SegmentColumns(MemoryBudget budget) {
    this.budget = budget;
  }

  public NumericColumn getNumbers(LeafReader reader, String field) throws IOException {
    NumericColumn column = numbers.get(field);
    return column != null ? column : load(numbers, reader, field, NumericColumn::load);
  }

  public TextColumn getText(LeafReader reader, String field) throws IOException {
    TextColumn column = texts.get(field);
    return column != null ? column : load(texts, reader, field, TextColumn::load);
  }

  private synchronized <C> C load(
      Map<String, C> columns, LeafReader reader, String field, Loader<C> loader)
      throws IOException {
    C column = columns.get(field);
    if (column != null) {
      return column;
    }
    long previousBytes = reservedBytes;
    try {
      column = loader.load(reader, field, this::reserve);
    } catch (IOException | RuntimeException e) {
      budget.release(reservedBytes - previousBytes);
      reservedBytes = previousBytes;
      throw e;
    }
    columns.put(field, column);
    return column;
  }

  private synchronized void reserve(long byteCount) {
    budget.reserve(byteCount);
    reservedBytes += byteCount;
  }

  synchronized void release() {
    budget.release(reservedBytes);
    reservedBytes = 0;
  }
}
