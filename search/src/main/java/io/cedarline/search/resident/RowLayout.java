package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/**
 * Locates the values of a list of documents in an array, which holds them in the order of their
 * rows. The caller must not change the arrays.
 */
public sealed interface RowLayout permits NumericRows, KeywordRows {
  /**
   * Returns where each row's values start, followed by the end of the last. Null if every row has
   * exactly one value.
   */
  int @Nullable [] offsets();

  /** Returns the row of each document of the list. */
  int[] rows();

  /** Returns where the values of the document at {@code index} of the list start. */
  default int getStart(int index) {
    return getOffset(rows()[index]);
  }

  /** Returns where they end, exclusive. */
  default int getEnd(int index) {
    return getOffset(rows()[index] + 1);
  }

  private int getOffset(int row) {
    int[] offsets = offsets();
    return offsets == null ? row : offsets[row];
  }
}
