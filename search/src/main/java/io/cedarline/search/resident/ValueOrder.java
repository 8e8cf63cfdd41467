package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Objects;

/**
 * An order of documents by a numeric field. Its keys compare across segments.
 *
 * @param usesMaximum whether a document with several values sorts by its highest, or its lowest
 * @param missingValue the value of a document without one
 */
public record ValueOrder(String field, boolean descending, boolean usesMaximum, long missingValue)
    implements DocumentOrder {

  /** Converts a value to its key, or a key to its value. */
  public long flip(long value) {
    return descending ? ~value : value;
  }

  /** Writes the keys of the first {@code count} of {@code documents}. */
  public void readKeys(NumericColumn column, int[] documents, int count, long[] keys) {
    NumericRows numbers = column.readRows(documents, count);
    NumberArray values = numbers.values();
    long mask = flip(0);
    if (numbers.offsets() == null) {
      int[] rows = numbers.rows();
      for (int i = 0; i < count; i++) {
        keys[i] = values.get(rows[i]) ^ mask;
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      int start = numbers.getStart(i);
      int end = numbers.getEnd(i);
      keys[i] = (start == end ? missingValue : values.get(usesMaximum ? end - 1 : start)) ^ mask;
    }
  }

  @Override
  public long[] computeKeys(ResidentView view, Segment segment, int[] documents)
      throws IOException {
    long[] keys = new long[documents.length];
    readKeys(
        Objects.requireNonNull(view.getNumbers(field).get(segment)), documents, keys.length, keys);
    return keys;
  }
}
