package io.cedarline.search.aggregation;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.DoubleStream;
import org.apache.lucene.util.NumericUtils;

/**
 * Counts the values of a run between any two of some bounds. It makes one vectorizable pass over
 * the codes for each distinct bound. The collecting thread owns an instance.
 */
final class RangeCounter {
  private final double[] bounds;

  /** For each bound, the lowest code that is not below it; empty if all are. */
  private final List<OptionalLong> thresholds;

  private final int[] lowerCounts;

  RangeCounter(DoubleStream bounds, boolean isIntegral) {
    this.bounds = bounds.sorted().distinct().toArray();
    thresholds =
        Arrays.stream(this.bounds)
            .mapToObj(
                isIntegral
                    ? RangeCounter::findIntegralThreshold
                    : RangeCounter::findSortableThreshold)
            .toList();
    lowerCounts = new int[this.bounds.length];
  }

  private static OptionalLong findSortableThreshold(double bound) {
    return OptionalLong.of(NumericUtils.doubleToSortableLong(bound == 0 ? -0.0 : bound));
  }

  /** A long compares as the double that it rounds to, so smaller ones may reach {@code bound}. */
  private static OptionalLong findIntegralThreshold(double bound) {
    if (bound > (double) Long.MAX_VALUE) {
      return OptionalLong.empty();
    }
    long threshold = (long) Math.ceil(bound);
    while (threshold > Long.MIN_VALUE && (double) (threshold - 1) >= bound) {
      threshold--;
    }
    return OptionalLong.of(threshold);
  }

  void countRun(long[] codes, int count) {
    for (int i = 0; i < lowerCounts.length; i++) {
      OptionalLong threshold = thresholds.get(i);
      lowerCounts[i] =
          threshold.isEmpty() ? count : countLowerCodes(codes, count, threshold.getAsLong());
    }
  }

  private static int countLowerCodes(long[] codes, int count, long threshold) {
    if (threshold == Long.MIN_VALUE) {
      return 0;
    }
    long lowerCount = 0;
    for (int i = 0; i < count; i++) {
      // The sign of the difference, corrected for its overflow.
      long difference = codes[i] - threshold;
      lowerCount += (difference ^ ((codes[i] ^ threshold) & (difference ^ codes[i]))) >>> 63;
    }
    return (int) lowerCount;
  }

  /** Returns how many values of the last run are at least {@code from} and below {@code to}. */
  int getCount(double from, double to) {
    return Math.max(
        0,
        lowerCounts[Arrays.binarySearch(bounds, to)]
            - lowerCounts[Arrays.binarySearch(bounds, from)]);
  }
}
