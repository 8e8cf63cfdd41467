package io.cedarline.search.batch;

import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.Postings;
import io.cedarline.search.resident.SortedInts;
import io.cedarline.search.resident.TextColumn;

/** Scores one term with BM25. */
final class TermScorer implements Scorer {
  private final SetFilter filter;
  private final PerSegment<Postings> postings;
  private final ScoredField field;
  private final float weight;

  /** Whether every document that reaches this scorer is known to have the term. */
  private final boolean prefiltered;

  private int repeatedHint;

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
    if (slotCount > 0 && mayRepeat(batch)) {
      slotCount = scoreRepeated(set, batch, slots, slotCount, sums);
    }
    TextColumn column = field.getColumn(batch.segment);
    for (int i = 0; i < slotCount; i++) {
      int slot = slots[i];
      sums.add(slot, field.computeScore(weight, 1, column.getNorm(batch.documents[slot])));
    }
    batch.scratch.release(slots);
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

  /** Scores the slots whose frequency is above one, removes them, and returns how many remain. */
  private int scoreRepeated(Postings set, Batch batch, int[] slots, int slotCount, ScoreSums sums) {
    int[] repeated = set.getRepeatedDocuments();
    if (repeated.length == 0) {
      return slotCount;
    }
    TextColumn column = field.getColumn(batch.segment);
    repeatedHint = SortedInts.seek(repeated, repeatedHint, batch.documents[slots[0]]);
    int position = repeatedHint;
    int remainingCount = 0;
    for (int i = 0; i < slotCount; i++) {
      int slot = slots[i];
      int doc = batch.documents[slot];
      if (position < repeated.length && repeated[position] < doc) {
        position = SortedInts.advance(repeated, position, doc);
      }
      if (position < repeated.length && repeated[position] == doc) {
        int frequency = set.getRepeatedFrequencies()[position++];
        sums.add(slot, field.computeScore(weight, (float) frequency, column.getNorm(doc)));
      } else {
        slots[remainingCount++] = slot;
      }
    }
    return remainingCount;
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
