package io.cedarline.search.batch;

/** Gives every match of a filter the same score. */
record ConstantScorer(Filter filter, float score) implements Scorer {
  @Override
  public void addScores(Batch batch, ScoreSums sums) {
    int[] slots = batch.scratch.acquireInts();
    int slotCount = filter.selectSlots(batch, slots);
    for (int i = 0; i < slotCount; i++) {
      sums.add(slots[i], score);
    }
    batch.scratch.release(slots);
  }

  @Override
  public float computeMaxScore(ScoreLimits limits) {
    return filter instanceof SetFilter set && limits.excludes(set) ? NO_MATCH : score;
  }
}
