package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Divides the number line into histogram buckets, whose codes ascend with their values. */
sealed interface Rounding permits NumberRounding, DateRounding {
  /** Returns the code of the bucket that contains {@code value}. */
  long findBucket(double value);

  /** Returns the code of the bucket that an extended or hard bound stands for. */
  default long findBoundBucket(double bound) {
    return findBucket(bound);
  }

  long getNextBucket(long code);

  /** Returns the lowest value of a bucket. */
  double getStart(long code);

  /** Adds the bucket's {@code key}. */
  void putKey(long code, ObjectNode output);
}
