package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;

/**
 * Collects the hits of one segment, and drops the last sets of the cover as soon as a document that
 * is in no other set cannot score high enough.
 */
final class MaxScoreConsumer implements Scanner.Consumer {
  private final Segment segment;
  private final Scorer scorer;
  private final TopHits hits;
  private int essentialCount = Integer.MAX_VALUE;

  /** The best score of a document that is in no essential set but the last; NaN if unknown. */
  private float lastSetMaxScore = Float.NaN;

  MaxScoreConsumer(Segment segment, Scorer scorer, TopHits hits) {
    this.segment = segment;
    this.scorer = scorer;
    this.hits = hits;
  }

  @Override
  public boolean consume(Batch batch) {
    return hits.consume(batch);
  }

  @Override
  public int countEssentialSets(int setCount) {
    essentialCount = Math.min(essentialCount, setCount);
    if (essentialCount == 0
        || (!Float.isNaN(lastSetMaxScore) && hits.isCompetitiveScore(lastSetMaxScore))) {
      return essentialCount;
    }
    // The bound falls as the rank rises, so a binary search finds the last competitive rank.
    int low = 0;
    while (low < essentialCount) {
      int rank = (low + essentialCount) >>> 1;
      float maxScore = scorer.computeMaxScore(new ScoreLimits(segment, rank, null));
      if (hits.isCompetitiveScore(maxScore)) {
        low = rank + 1;
        lastSetMaxScore = maxScore;
      } else {
        essentialCount = rank;
      }
    }
    return essentialCount;
  }
}
