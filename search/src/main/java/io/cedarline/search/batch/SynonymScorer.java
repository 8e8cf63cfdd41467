package io.cedarline.search.batch;

import io.cedarline.search.resident.TextColumn;
import java.util.Arrays;
import java.util.List;

/** Scores several terms as one, whose frequency is the sum of theirs. */
record SynonymScorer(TermGroup synonyms, ScoredField field, float weight) implements Scorer {
  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    int[] frequencies = batch.scratch.acquireInts();
    Arrays.fill(frequencies, 0, batch.count, 0);
    for (TermScorer term : synonyms.terms()) {
      term.addFrequencies(batch, frequencies);
    }
    TextColumn column = field.getColumn(batch.segment);
    for (int slot = 0; slot < batch.count; slot++) {
      if (frequencies[slot] > 0) {
        int norm = column.getNorm(batch.documents[slot]);
        sums.add(slot, field.computeScore(weight, (float) frequencies[slot], norm));
      }
    }
    batch.scratch.release(frequencies);
  }

  /**
   * Returns the scorer of the documents that have no synonym but {@code term}. Analysis can yield a
   * term several times at one position, and each copy adds to the frequency.
   */
  SynonymScorer retainTerm(TermScorer term) {
    List<TermScorer> copies =
        synonyms.terms().stream()
            .filter(each -> each.getFilter().equals(term.getFilter()))
            .toList();
    return new SynonymScorer(new TermGroup(copies), field, weight);
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    long maxFrequency = synonyms.computeMaxFrequency(limits);
    return maxFrequency == 0
        ? NO_MATCH
        : field.computeScore(weight, (float) maxFrequency, synonyms.computeMinNorm(limits));
  }
}
