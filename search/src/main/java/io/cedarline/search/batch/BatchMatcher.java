package io.cedarline.search.batch;

/** Selects the matches of a query from batches of documents. */
@FunctionalInterface
public interface BatchMatcher {
  /**
   * Copies the matches among the first {@code count} of the ascending {@code documents} to {@code
   * matches}, and returns their number. {@code segmentIndex} is the ordinal of Lucene's leaf.
   */
  int selectMatches(int segmentIndex, int[] documents, int count, int[] matches);
}
