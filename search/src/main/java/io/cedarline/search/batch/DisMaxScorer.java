package io.cedarline.search.batch;

import java.util.ArrayList;
import java.util.List;

/** Takes the best clause's score, plus {@code tieBreaker} times those of the others. */
record DisMaxScorer(List<Scorer> clauses, float tieBreaker) implements Scorer {
  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    Scratch scratch = batch.scratch;
    ScoreSums best = scratch.acquireSums(batch.count);
    ScoreSums others = scratch.acquireSums(batch.count);
    for (Scorer clause : clauses) {
      ScoreSums scores = scratch.acquireSums(batch.count);
      clause.addScores(batch, scores);
      // A clause that does not match has a score of zero, which changes neither part.
      for (int slot = 0; slot < batch.count; slot++) {
        others.sums[slot] += Math.min(best.sums[slot], scores.sums[slot]);
        best.sums[slot] = Math.max(best.sums[slot], scores.sums[slot]);
      }
      for (int slot = 0; slot < batch.count; slot++) {
        best.counts[slot] |= scores.counts[slot];
      }
      scratch.release(scores);
    }
    for (int slot = 0; slot < batch.count; slot++) {
      sums.sums[slot] += combine(best.sums[slot], others.sums[slot]);
      sums.counts[slot] += best.counts[slot];
    }
    scratch.release(others);
    scratch.release(best);
  }

  /** Without a tie breaker, a clause matters only where it is the best. */
  @Override
  public Scorer simplify(ScoreLimits limits, float minScore) {
    if (tieBreaker > 0) {
      return this;
    }
    List<Scorer> essential = findEssentialClauses(limits, minScore);
    return essential.size() == 1
        ? essential.getFirst().simplify(limits, minScore)
        : new DisMaxScorer(essential, 0);
  }

  /** Returns the clauses that can be the best one of a document that reaches {@code minScore}. */
  List<Scorer> findEssentialClauses(ScoreLimits limits, float minScore) {
    List<Scorer> essential = new ArrayList<>(clauses.size());
    for (Scorer clause : clauses) {
      float maxScore = clause.computeMaxScore(limits);
      if (maxScore >= minScore
          || combine(maxScore, maxScore * (clauses.size() - 1.0)) >= minScore) {
        essential.add(clause);
      }
    }
    return essential;
  }

  private float combine(double bestScore, double otherSum) {
    return (float) (bestScore + otherSum * tieBreaker);
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    float bestScore = NO_MATCH;
    double otherSum = 0;
    for (Scorer clause : clauses) {
      float maxScore = clause.computeMaxScore(limits);
      otherSum += Math.max(0, Math.min(bestScore, maxScore));
      bestScore = Math.max(bestScore, maxScore);
    }
    return bestScore == NO_MATCH || bestScore == UNBOUNDED
        ? bestScore
        : combine(bestScore, otherSum);
  }
}
