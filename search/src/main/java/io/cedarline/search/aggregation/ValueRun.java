package io.cedarline.search.aggregation;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.util.IOConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Some values of a batch, each with its document and owner. The values of one row are adjacent, and
 * in one run. The collecting thread owns an instance, and reuses it.
 */
final class ValueRun {
  static final int LENGTH = 1024;
  private static final int BYTES_PER_VALUE = 3 * Integer.BYTES + Long.BYTES + Double.BYTES;

  private final CollectionContext context;
  int[] documents = new int[0];
  int[] owners = new int[0];

  /** Where each value is in its column. */
  int[] positions = new int[0];

  /** As from {@link ValueSource.Values#nextCode}. */
  long[] codes = new long[0];

  double[] numbers = new double[0];
  int count;

  /** The owner of all values, or {@link Rows#MIXED_OWNERS}. */
  int soleOwner;

  boolean hasOneValuePerDocument;

  ValueRun(CollectionContext context) {
    this.context = context;
  }

  /** Returns whether the value at {@code index} has the document and owner of the one before. */
  boolean continuesRow(int index) {
    return !hasOneValuePerDocument
        && index > 0
        && documents[index] == documents[index - 1]
        && owners[index] == owners[index - 1];
  }

  /**
   * Divides {@code rows} into runs for {@code consumer}. Those have the positions in a column with
   * {@code offsets}, but no values. {@code columnRows} has each document's row in that column.
   */
  void divideBatch(
      Rows rows, int[] columnRows, int @Nullable [] offsets, IOConsumer<ValueRun> consumer)
      throws IOException {
    ensureCapacity(Math.min(LENGTH, rows.count));
    soleOwner = rows.getSoleOwner();
    hasOneValuePerDocument = offsets == null;
    for (int start = 0; start < rows.count; start += LENGTH) {
      int length = Math.min(LENGTH, rows.count - start);
      if (offsets == null) {
        copyRows(rows, columnRows, start, length);
        consumer.accept(this);
      } else {
        expandRows(rows, columnRows, start, length, offsets, consumer);
      }
    }
  }

  private void copyRows(Rows rows, int[] columnRows, int start, int length) {
    count = length;
    System.arraycopy(rows.documents, start, documents, 0, length);
    System.arraycopy(columnRows, start, positions, 0, length);
    rows.copyOwners(start, length, owners);
  }

  private void expandRows(
      Rows rows,
      int[] columnRows,
      int start,
      int length,
      int[] offsets,
      IOConsumer<ValueRun> consumer)
      throws IOException {
    // Reading all offsets first lets the cache misses overlap.
    int[] bounds = new int[2 * length];
    for (int i = 0; i < length; i++) {
      bounds[2 * i] = offsets[columnRows[start + i]];
      bounds[2 * i + 1] = offsets[columnRows[start + i] + 1];
    }
    int valueCount = 0;
    for (int i = 0; i < length; i++) {
      ensureCapacity(valueCount + bounds[2 * i + 1] - bounds[2 * i]);
      for (int position = bounds[2 * i]; position < bounds[2 * i + 1]; position++) {
        documents[valueCount] = rows.documents[start + i];
        owners[valueCount] = rows.getOwner(start + i);
        positions[valueCount++] = position;
      }
      if (valueCount >= LENGTH || i == length - 1) {
        count = valueCount;
        valueCount = 0;
        consumer.accept(this);
      }
    }
  }

  private void ensureCapacity(int minLength) {
    if (minLength > documents.length) {
      int length = Math.max(minLength, 2 * documents.length);
      context.reserveBytes((long) BYTES_PER_VALUE * (length - documents.length));
      documents = Arrays.copyOf(documents, length);
      owners = Arrays.copyOf(owners, length);
      positions = Arrays.copyOf(positions, length);
      codes = new long[length];
      numbers = new double[length];
    }
  }
}
