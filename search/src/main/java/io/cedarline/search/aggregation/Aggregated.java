package io.cedarline.search.aggregation;

/** The result of {@link AggregationCollector#finish}, and the number of collected matches. */
public record Aggregated(byte[] partialResult, long matchCount) {}
