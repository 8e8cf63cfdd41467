package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.search.parse.JsonOptions;
import org.apache.lucene.util.NumericUtils;

/** Buckets of equal width. A code is the sortable form of the bucket's index, as a double. */
record NumberRounding(double interval, double offset) implements Rounding {
  static NumberRounding parse(JsonOptions options) {
    double interval = options.getDouble("interval", 0);
    if (interval <= 0) {
      throw options.createInvalidValueError("interval", "a positive number", interval);
    }
    return new NumberRounding(interval, options.getDouble("offset", 0));
  }

  @Override
  public long findBucket(double value) {
    return encodeIndex(Math.floor((value - offset) / interval));
  }

  /** OpenSearch compares both hard bounds with a bucket's start without the offset. */
  @Override
  public long findFirstAllowedCode(double minimum) {
    double index = Math.rint(minimum / interval);
    return encodeIndex(index * interval < minimum ? index + 1 : index);
  }

  @Override
  public long findLastAllowedCode(double maximum) {
    double index = Math.rint(maximum / interval);
    return encodeIndex(index * interval > maximum ? index - 1 : index);
  }

  private static long encodeIndex(double index) {
    return NumericUtils.doubleToSortableLong(index + 0.0);
  }

  @Override
  public long getNextBucket(long code) {
    // Beyond 2^53, adding one does not change a double; the next code is then the next index.
    long next = NumericUtils.doubleToSortableLong(NumericUtils.sortableLongToDouble(code) + 1);
    return Math.max(next, code + 1);
  }

  @Override
  public double getStart(long code) {
    return NumericUtils.sortableLongToDouble(code) * interval + offset;
  }

  @Override
  public void putKey(long code, ObjectNode output) {
    output.put("key", getStart(code));
  }
}
