/**
 * Aggregations. Each node collects its matches into one binary partial result; the coordinator
 * merges and renders the partial results. {@link io.cedarline.search.aggregation.Aggregations} is
 * the entry point.
 */
package io.cedarline.search.aggregation;
