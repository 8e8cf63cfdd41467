package io.cedarline.search.batch;

import io.cedarline.search.resident.TextColumn;
import java.util.List;

/** Terms of one field whose occurrences count as those of one term. */
record TermGroup(List<TermScorer> terms) {
  /** Returns 0 if no document within {@code limits} has any of the terms. */
  long computeMaxFrequency(ScoreLimits limits) {
    long sum = 0;
    for (TermScorer term : terms) {
      sum += term.computeMaxFrequency(limits);
    }
    return sum;
  }

  int computeMinNorm(ScoreLimits limits) {
    int minNorm = TextColumn.MAX_NORM;
    for (TermScorer term : terms) {
      minNorm = Math.min(minNorm, term.computeMinNorm(limits));
    }
    return minNorm;
  }
}
