package io.cedarline.search.completion;

/** Receives the matching inputs of all segments, in any order. */
interface CompletionCollector {
  /** A tie does not compete, or equal weights would make a search read every match. */
  boolean isCompetitive(float score);

  void addCompletion(Completion completion);
}
