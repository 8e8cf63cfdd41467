package io.cedarline.search.resident;

import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;

/**
 * The rows that were last read from the doc values of one field, in any segment. The searching
 * thread owns an instance.
 */
final class RowBuffer {
  long[] numbers = new long[1];
  int[] codes = new int[0];
  int[] offsets = new int[1];

  /** Each element is its own index. */
  int[] rows = new int[0];

  void ensureRowCapacity(int rowCount) {
    if (rowCount > rows.length) {
      rows = new int[ArrayUtil.oversize(rowCount, Integer.BYTES)];
      Arrays.setAll(rows, row -> row);
    }
  }
}
