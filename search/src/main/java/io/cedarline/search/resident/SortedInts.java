package io.cedarline.search.resident;

/** Searches ascending arrays of document numbers. */
public final class SortedInts {
  private static final int FIRST_STEP = 8;

  private SortedInts() {}

  /**
   * Returns the first index at or after {@code from} whose value is at least {@code target}, or the
   * array's length. The time is logarithmic in the distance.
   */
  public static int advance(int[] values, int from, int target) {
    int start = from;
    int step = FIRST_STEP;
    while (step < values.length - start && values[start + step - 1] < target) {
      start += step;
      step *= 2;
    }
    // The result is in [start, start + length]. Each halving is arithmetic, without a branch.
    int length = Math.min(step, values.length - start);
    while (length > 1) {
      int half = length >>> 1;
      start += half & ((values[start + half - 1] - target) >> 31);
      length -= half;
    }
    return length == 1 && values[start] < target ? start + 1 : start;
  }
}
