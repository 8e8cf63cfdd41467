package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.List;

/**
 * Scans the matches of a query with {@code min_score} in document order. It skips the segments and
 * the fields that cannot reach that score.
 */
record MinScoreScan(Scanner scanner, ScorerPlanner.Plan plan) {
  /** {@code cover} holds every match. */
  void scanSegments(List<Segment> segments, List<SetFilter> cover, Scanner.Consumer consumer)
      throws IOException {
    AndFilter scoreFilter =
        plan.baseFilter().withClauses(List.of(new ScorerFilter(plan.scorer())), List.of());
    for (Segment segment : segments) {
      ScoreLimits limits = new ScoreLimits(segment, 0, null);
      if (plan.scorer().computeMaxScore(limits) == Scorer.NO_MATCH) {
        continue;
      }
      AndFilter filter = plan.narrowPrefilter(limits, 0).intersect(scoreFilter);
      List<SetFilter> narrowCover = filter.findCover();
      boolean isNarrower =
          !narrowCover.isEmpty()
              && AndFilter.countDocuments(narrowCover) <= AndFilter.countDocuments(cover);
      if (!scanner.scanSets(segment, isNarrower ? narrowCover : cover, filter, consumer)) {
        return;
      }
    }
  }
}
