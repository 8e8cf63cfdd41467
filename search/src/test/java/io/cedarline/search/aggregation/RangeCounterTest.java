package io.cedarline.search.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.apache.lucene.util.NumericUtils;
import org.junit.jupiter.api.Test;

class RangeCounterTest {
  private static final double[] BOUNDS = {
    Double.NEGATIVE_INFINITY,
    -1e19,
    -0x1p63,
    -0x1p60,
    -2.5,
    -0.0,
    0,
    2.5,
    3,
    0x1p60,
    0x1p63,
    1e19,
    Double.POSITIVE_INFINITY
  };

  @Test
  void longsCompareAsTheDoublesThatTheyRoundTo() {
    long[] codes =
        Arrays.stream(BOUNDS)
            .boxed()
            .flatMapToLong(
                bound ->
                    LongStream.rangeClosed(-600, 600).map(offset -> bound.longValue() + offset))
            .toArray();

    assertCounts(codes, Arrays.stream(codes).asDoubleStream().toArray(), true);
  }

  @Test
  void doublesCompareWithEqualZeros() {
    double[] numbers =
        Arrays.stream(BOUNDS)
            .flatMap(bound -> DoubleStream.of(Math.nextDown(bound), bound, Math.nextUp(bound)))
            .toArray();

    assertCounts(
        Arrays.stream(numbers).mapToLong(NumericUtils::doubleToSortableLong).toArray(),
        numbers,
        false);
  }

  private static void assertCounts(long[] codes, double[] numbers, boolean isIntegral) {
    RangeCounter counter = new RangeCounter(Arrays.stream(BOUNDS), isIntegral);
    counter.countRun(codes, codes.length);
    for (double from : BOUNDS) {
      for (double to : BOUNDS) {
        assertThat(counter.getCount(from, to))
            .as("from %s to %s", from, to)
            .isEqualTo(
                Arrays.stream(numbers).filter(number -> number >= from && number < to).count());
      }
    }
  }
}
