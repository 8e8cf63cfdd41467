package io.cedarline.search.batch;

import io.cedarline.search.resident.TextColumn;

/**
 * Scores an exact phrase as a term whose frequency is the phrase's.
 *
 * @param candidates matches the documents that have all of the phrase's terms
 * @param firstTerm the phrase's first term with the phrase's weight. Every occurrence uses another
 *     position of it, so its score is a bound.
 */
record PhraseScorer(
    AndFilter candidates, PhraseFilter phrase, ScoredField field, float weight, Scorer firstTerm)
    implements Scorer {

  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    int[] slots = batch.scratch.acquireInts();
    int slotCount = candidates.selectSlots(batch, slots);
    TextColumn column = field.getColumn(batch.segment);
    for (int i = 0; i < slotCount; i++) {
      int doc = batch.documents[slots[i]];
      int frequency = phrase.countOccurrences(batch.segment, doc);
      if (frequency > 0) {
        sums.add(slots[i], field.computeScore(weight, (float) frequency, column.getNorm(doc)));
      }
    }
    batch.scratch.release(slots);
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    for (Filter term : candidates.getRequired()) {
      if (term instanceof SetFilter set && limits.excludes(set)) {
        return NO_MATCH;
      }
    }
    return firstTerm.computeMaxScore(limits);
  }
}
