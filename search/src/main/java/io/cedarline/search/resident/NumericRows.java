package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/**
 * The values of a list of documents. The caller must not change the arrays.
 *
 * @param values in the order of their rows; those of one row ascend
 * @param offsets where each row's values start, followed by the end of the last; null if every row
 *     has exactly one value
 * @param rows the row of each document of the list
 */
public record NumericRows(long[] values, int @Nullable [] offsets, int[] rows) {
  /** Returns where the values of the document at {@code index} of the list start. */
  public int getStart(int index) {
    return offsets == null ? rows[index] : offsets[rows[index]];
  }

  /** Returns where they end, exclusive. */
  public int getEnd(int index) {
    return offsets == null ? rows[index] + 1 : offsets[rows[index] + 1];
  }
}
