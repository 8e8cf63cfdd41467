package io.cedarline.search.aggregation;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;

/** The documented limits of one request's aggregations. */
final class AggregationLimits {
  static final int MAX_AGGREGATIONS = 256;
  static final int MAX_RANGES_OR_FILTERS = 1024;
  static final int MAX_BUCKETS = 65_535;

  /** Buckets and aggregation results in a response; each bucket repeats its sub-aggregations. */
  static final int MAX_RESPONSE_OBJECTS = 500_000;

  /**
   * The estimated heap of one collector and its partial result. Every search thread may have one.
   */
  static final long MAX_COLLECTOR_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 4 / Runtime.getRuntime().availableProcessors(),
          16 << 20,
          128 << 20);

  /** A 400, because a retry fails too, and clients mark a node dead when it answers 503. */
  private static final ErrorType TOO_MANY_BUCKETS =
      new ErrorType(400, "too_many_buckets_exception");

  private AggregationLimits() {}

  static CedarlineException createError(long limit, String unit) {
    return new CedarlineException(
        TOO_MANY_BUCKETS, "the aggregations need more than the limit of " + limit + " " + unit);
  }
}
