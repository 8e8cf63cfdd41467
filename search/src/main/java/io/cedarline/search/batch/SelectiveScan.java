package io.cedarline.search.batch;

import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.List;

/**
 * Tries to find the best hits of a query over several fields without tiers. If few candidates
 * match, most tiers must be read, and a scan in document order has far fewer cache misses.
 */
final class SelectiveScan {
  private static final int MAX_MATCH_COUNT = 1 << 13;
  private static final int MIN_CANDIDATES_PER_MATCH = 16;

  /** The first documents of a scan may exceed their share of the matches by this number. */
  private static final int MATCH_COUNT_TOLERANCE = 128;

  /** Exceeds the margins with which scorers pass a minimum score on to their clauses. */
  private static final float ROUNDING_MARGIN = 1.0001f;

  private final ResidentView view;
  private final Scanner scanner;
  private final ScorerPlanner.Plan plan;
  private final TopHits hits;
  private long matchCount;

  SelectiveScan(ResidentView view, Scanner scanner, ScorerPlanner.Plan plan, TopHits hits) {
    this.view = view;
    this.scanner = scanner;
    this.plan = plan;
    this.hits = hits;
  }

  /**
   * Assumes that every hit is in one of the first {@code setCount} sets of the ranked cover, as it
   * usually is in the field with the highest boost. Returns whether the hits are final.
   */
  boolean tryLeadingSets(int setCount) throws IOException {
    float maxScore = 0;
    for (Segment segment : view.getSegments()) {
      ScoreLimits limits = new ScoreLimits(segment, setCount, null);
      maxScore = Math.max(maxScore, plan.scorer().computeMaxScore(limits));
    }
    return maxScore <= Scorer.MAX_SCORE && tryMinScore(Math.nextUp(maxScore * ROUNDING_MARGIN));
  }

  /**
   * Collects the documents that reach {@code minScore}, unless they are many. Returns whether the
   * hits are final.
   */
  boolean tryMinScore(float minScore) throws IOException {
    matchCount = 0;
    for (Segment segment : view.getSegments()) {
      ScoreLimits limits = new ScoreLimits(segment, 0, null);
      float threshold = Math.max(minScore, hits.getMinScore());
      if (plan.scorer().computeMaxScore(limits) >= threshold
          && !scanSegment(segment, plan.narrowPrefilter(limits, threshold))) {
        return false;
      }
    }
    return hits.getMinScore() >= minScore;
  }

  private boolean scanSegment(Segment segment, AndFilter filter) throws IOException {
    List<SetFilter> cover = filter.findCover();
    long maxCount =
        Math.min(MAX_MATCH_COUNT, AndFilter.countDocuments(cover) / MIN_CANDIDATES_PER_MATCH);
    // A filter that has narrowed to one rare term must not end a scan that is under way.
    if (cover.isEmpty() || (matchCount == 0 && filter.estimateCount() > maxCount)) {
      return false;
    }
    return scanner.scanSets(
        segment,
        cover,
        filter,
        batch -> {
          matchCount += batch.count;
          long scannedCount = segment.base() + batch.documents[batch.count - 1] + 1L;
          return matchCount <= MATCH_COUNT_TOLERANCE + maxCount * scannedCount / view.getMaxDoc()
              && hits.consume(batch);
        });
  }
}
