package io.cedarline.search.batch;

import java.util.ArrayList;
import java.util.List;

/**
 * Adds the scores of required and optional clauses. As in Lucene, each of the two sums is computed
 * in double precision and then rounded to a float.
 *
 * @param minimumOptionalCount how many optional clauses a document must match
 * @param minRequiredScore a document with a lower sum of the required clauses may be left unmatched
 */
record BooleanScorer(
    List<Scorer> required, List<Scorer> optional, int minimumOptionalCount, float minRequiredScore)
    implements Scorer {
  /** Exceeds the relative error of the roundings in one score. */
  private static final double ROUNDING_MARGIN = 1e-6;

  BooleanScorer(List<Scorer> required, List<Scorer> optional, int minimumOptionalCount) {
    this(required, optional, minimumOptionalCount, 0);
  }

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
    try (Selection selection = new Selection(batch)) {
      int slotCount = 0;
      for (int slot = 0; slot < batch.count; slot++) {
        if (requiredSums.sums[slot] >= minRequiredScore
            && requiredSums.counts[slot] == required.size()) {
          selection.slots[slotCount++] = slot;
        }
      }
      selection.retainSlots(slotCount);
      if (!selection.isEmpty()) {
        addTotalScores(selection, requiredSums, sums);
      }
    }
    batch.scratch.release(requiredSums);
  }

  private void addTotalScores(Selection selection, ScoreSums requiredSums, ScoreSums sums) {
    ScoreSums optionalSums = sumClauses(optional, selection.batch);
    for (int i = 0; i < selection.batch.count; i++) {
      if (optionalSums.counts[i] >= minimumOptionalCount) {
        int slot = selection.originalSlots[i];
        sums.add(slot, (float) requiredSums.sums[slot] + (float) optionalSums.sums[i]);
      }
    }
    selection.batch.scratch.release(optionalSums);
  }

  @Override
  public Scorer simplify(ScoreLimits limits, float minScore) {
    if (minScore == 0 || isSumOfTerms()) {
      return this;
    }
    double slack = computeSlack(limits, minScore);
    return new BooleanScorer(
        simplifyClauses(required, limits, slack),
        simplifyClauses(optional, limits, slack),
        minimumOptionalCount,
        computeMinClauseScore(new BooleanScorer(required, List.of(), 0), limits, slack));
  }

  private boolean isSumOfTerms() {
    for (Scorer clause : required.isEmpty() ? optional : required) {
      if (!(clause instanceof TermScorer || clause instanceof SynonymScorer)) {
        return false;
      }
    }
    return required.isEmpty() || optional.isEmpty();
  }

  private static List<Scorer> simplifyClauses(
      List<Scorer> clauses, ScoreLimits limits, double slack) {
    List<Scorer> simplified = new ArrayList<>(clauses.size());
    for (Scorer clause : clauses) {
      simplified.add(clause.simplify(limits, computeMinClauseScore(clause, limits, slack)));
    }
    return simplified;
  }

  /** Returns by how much a document may fall short of the bound, and reach {@code minScore}. */
  double computeSlack(ScoreLimits limits, float minScore) {
    return computeMaxScore(limits) * (1 + ROUNDING_MARGIN) + Float.MIN_NORMAL - minScore;
  }

  /** Returns the score that {@code clause} must reach, or 0 if the others can do without it. */
  static float computeMinClauseScore(Scorer clause, ScoreLimits limits, double slack) {
    double minScore = clause.computeMaxScore(limits) - slack;
    return minScore > 0 && minScore <= MAX_SCORE ? (float) minScore : 0;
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
