package io.cedarline.search.mapping;

/**
 * Bounds the terms of one document over all its fields, because Lucene buffers a whole document and
 * analysis can multiply its text. The indexing thread owns an instance.
 */
final class TermBudget {
  private static final int MAX_TERM_COUNT = 1 << 21;
  private static final int MAX_TERM_BYTES = 16 << 20;

  private int termCount;
  private long termBytes;

  /** Counts a term of {@code byteCount} bytes, and returns whether it may be indexed. */
  boolean tryAddTerm(int byteCount) {
    termCount++;
    termBytes += byteCount;
    return !isExhausted();
  }

  boolean isExhausted() {
    return termCount > MAX_TERM_COUNT || termBytes > MAX_TERM_BYTES;
  }
}
