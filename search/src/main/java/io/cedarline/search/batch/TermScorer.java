package io.cedarline.search.batch;

import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.Postings;
import io.cedarline.search.resident.TextColumn;
import java.util.Arrays;

/** Scores one term with BM25. */
final class TermScorer implements Scorer {
  private final SetFilter filter;
  private final PerSegment<Postings> postings;
  private final ScoredField field;
  private final float weight;

  /** Whether every document that reaches this scorer is known to have the term. */
  private final boolean prefiltered;

  TermScorer(
      SetFilter filter,
      PerSegment<Postings> postings,
      ScoredField field,
      float weight,
      boolean prefiltered) {
    this.filter = filter;
    this.postings = postings;
    this.field = field;
    this.weight = weight;
    this.prefiltered = prefiltered;
  }

  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    Postings set = postings.get(batch.segment);
    if (set == null) {
      return;
    }
    int[] slots = batch.scratch.acquireInts();
    int slotCount = prefiltered ? batch.selectAll(slots) : filter.selectSlots(batch, slots);
    if (slotCount > 0) {
      scoreSlots(set, batch, slots, slotCount, sums);
    }
    batch.scratch.release(slots);
  }

  /** Each array is read in a loop of its own, in which the cache misses overlap. */
  private void scoreSlots(Postings set, Batch batch, int[] slots, int slotCount, ScoreSums sums) {
    int[] frequencies = batch.scratch.acquireInts();
    if (mayRepeat(batch)) {
      set.readFrequencies(batch.documents, slots, slotCount, frequencies);
    } else {
      Arrays.fill(frequencies, 0, slotCount, 1);
    }
    int[] norms = batch.scratch.acquireInts();
    ScoreLimits.Tier tier = batch.tier;
    if (tier != null && tier.minNorm() == tier.maxNorm() && tier.field().equals(field.getName())) {
      Arrays.fill(norms, 0, slotCount, tier.minNorm());
    } else {
      TextColumn column = field.getColumn(batch.segment);
      for (int i = 0; i < slotCount; i++) {
        norms[i] = column.getNorm(batch.documents[slots[i]]);
      }
    }
    for (int i = 0; i < slotCount; i++) {
      sums.add(slots[i], field.computeScore(weight, (float) frequencies[i], norms[i]));
    }
    batch.scratch.release(norms);
    batch.scratch.release(frequencies);
  }

  private boolean mayRepeat(Batch batch) {
    ScoreLimits.Tier tier = batch.tier;
    return tier == null || getMaxFrequency(tier) > 1;
  }

  private int getMaxFrequency(ScoreLimits.Tier tier) {
    if (tier.term().equals(filter)) {
      return tier.maxTermFrequency();
    }
    return tier.field().equals(field.getName())
        ? tier.maxFieldFrequency()
        : TextColumn.UNBOUNDED_FREQUENCY;
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    Postings set = postings.get(limits.segment());
    if (set == null || limits.excludes(filter)) {
      return NO_MATCH;
    }
    ScoreLimits.Tier tier = limits.tier();
    int maxFrequency = tier == null ? TextColumn.UNBOUNDED_FREQUENCY : getMaxFrequency(tier);
    int minNorm = tier != null && tier.field().equals(field.getName()) ? tier.minNorm() : 0;
    float maxScore = 0;
    for (int impact = 0; impact < set.getImpactCount() && impact < maxFrequency; impact++) {
      int frequency = Math.min(set.getImpactFrequency(impact), maxFrequency);
      int norm = Math.max(set.getImpactNorm(impact), minNorm);
      maxScore = Math.max(maxScore, field.computeScore(weight, (float) frequency, norm));
    }
    return maxScore;
  }
}
