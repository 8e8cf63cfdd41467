package io.cedarline.feed.lag;

import io.cedarline.feed.ConsumerConfig;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The counted parts of a log that ends at {@code endSequence}.
 *
 * @param intervals at least one, disjoint and ascending; the last may have passed {@code
 *     endSequence}
 */
record LogSample(List<CountedInterval> intervals, long endSequence) {
  boolean hasGaps() {
    return IntStream.range(0, intervals.size())
        .anyMatch(i -> getGapEnd(i) > intervals.get(i).end());
  }

  /**
   * Counts events from sequence number {@code from}. A gap has the density of the interval before
   * it.
   */
  double estimateCount(ConsumerConfig consumer, long from) {
    double count = 0;
    for (int i = 0; i < intervals.size(); i++) {
      CountedInterval interval = intervals.get(i);
      long length = getGapEnd(i) - Math.max(from, interval.start());
      if (length > 0) {
        count += length * interval.getDensity(consumer);
      }
    }
    return count;
  }

  private long getGapEnd(int intervalIndex) {
    return intervalIndex + 1 < intervals.size()
        ? intervals.get(intervalIndex + 1).start()
        : Math.max(endSequence, intervals.getLast().end());
  }
}
