package io.cedarline.search.aggregation;

import java.util.List;
import java.util.function.Supplier;

/**
 * Moves collected state between aggregators.
 *
 * @param key equal for aggregators that collect a segment alike, whatever they then report
 */
record Summarizer(Object key, Supplier<Summary> exporter, Merger merger) {
  /** Returns a summarizer of all {@code parts}, which have the same owners. */
  static Summarizer combine(List<Summarizer> parts) {
    return new Summarizer(
        parts.stream().map(Summarizer::key).toList(),
        () -> new Summary.Group(parts.stream().map(part -> part.exporter().get()).toList()),
        (summary, owners, sign) -> {
          List<Summary> members = ((Summary.Group) summary).members();
          for (int i = 0; i < parts.size(); i++) {
            parts.get(i).merger().mergeSummary(members.get(i), owners, sign);
          }
        });
  }

  /** Takes the summary of an aggregator with an equal key. */
  interface Merger {
    /**
     * Adds {@code summary}, or subtracts it if {@code sign} is -1, which must follow all additions.
     * {@code owners} has this aggregator's owner for each of the summary's.
     */
    void mergeSummary(Summary summary, int[] owners, int sign);
  }
}
