package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.node.ObjectNode;

/** Divides the number line into histogram buckets, whose codes ascend with their values. */
sealed interface Rounding permits NumberRounding, DateRounding {
  /** Returns the code of the bucket that contains {@code value}. */
  long findBucket(double value);

  /** Returns the code of the bucket that an extended bound stands for. */
  default long findBoundBucket(double bound) {
    return findBucket(bound);
  }

  /** Returns the code of the first bucket that collects values, given {@code hard_bounds.min}. */
  long findFirstAllowedCode(double minimum);

  /** Returns the inclusive upper limit of the codes, given {@code hard_bounds.max}. */
  long findLastAllowedCode(double maximum);

  long getNextBucket(long code);

  /** Returns the lowest value of a bucket. */
  double getStart(long code);

  /** Adds the bucket's {@code key}. */
  void putKey(long code, ObjectNode output);
}
