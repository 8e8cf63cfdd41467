package io.cedarline.search.batch;

import java.util.List;

/**
 * Adds the scores of required and optional clauses. As in Lucene, each of the two sums is computed
 * in double precision and then rounded to a float.
 *
 * @param minimumOptionalCount how many optional clauses a document must match
 */
record BooleanScorer(List<Scorer> required, List<Scorer> optional, int minimumOptionalCount)
    implements Scorer {

  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    if (required.isEmpty() || optional.isEmpty()) {
      ScoreSums clauseSums = sumClauses(required.isEmpty() ? optional : required, batch);
      int minimumCount = required.size() + minimumOptionalCount;
      for (int slot = 0; slot < batch.count; slot++) {
        int matches = (minimumCount - 1 - clauseSums.counts[slot]) >>> 31;
        sums.sums[slot] += (float) clauseSums.sums[slot] * (double) matches;
        sums.counts[slot] += matches;
      }
      batch.scratch.release(clauseSums);
      return;
    }
    ScoreSums requiredSums = sumClauses(required, batch);
    ScoreSums optionalSums = sumClauses(optional, batch);
    for (int slot = 0; slot < batch.count; slot++) {
      if (requiredSums.counts[slot] == required.size()
          && optionalSums.counts[slot] >= minimumOptionalCount) {
        sums.add(slot, (float) requiredSums.sums[slot] + (float) optionalSums.sums[slot]);
      }
    }
    batch.scratch.release(optionalSums);
    batch.scratch.release(requiredSums);
  }

  private static ScoreSums sumClauses(List<Scorer> clauses, Batch batch) {
    ScoreSums sums = batch.scratch.acquireSums(batch.count);
    for (Scorer clause : clauses) {
      clause.addScores(batch, sums);
    }
    return sums;
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    double requiredSum = 0;
    for (Scorer clause : required) {
      float maxScore = clause.computeMaxScore(limits);
      if (maxScore == NO_MATCH) {
        return NO_MATCH;
      }
      requiredSum += maxScore;
    }
    double optionalSum = 0;
    int optionalCount = 0;
    for (Scorer clause : optional) {
      float maxScore = clause.computeMaxScore(limits);
      if (maxScore != NO_MATCH) {
        optionalSum += maxScore;
        optionalCount++;
      }
    }
    return optionalCount < minimumOptionalCount
        ? NO_MATCH
        : (float) requiredSum + (float) optionalSum;
  }
}
