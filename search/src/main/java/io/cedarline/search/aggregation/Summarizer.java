package io.cedarline.search.aggregation;

import java.util.function.Supplier;

/**
 * Moves collected state between aggregators.
 *
 * @param key equal for aggregators that collect a segment alike, whatever they then report
 */
record Summarizer(Object key, Supplier<Summary> exporter, Merger merger) {
  /** Takes the summary of an aggregator with an equal key. */
  interface Merger {
    /**
     * Adds {@code summary}, or subtracts it if {@code sign} is -1, which must follow all additions.
     * {@code owners} has this aggregator's owner for each of the summary's.
     */
    void mergeSummary(Summary summary, int[] owners, int sign);
  }
}
