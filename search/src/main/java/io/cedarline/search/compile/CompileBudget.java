package io.cedarline.search.compile;

import io.cedarline.search.query.QueryLimits;

/**
 * Bounds the memory and time that compiling all queries of one request takes. Lucene's clause limit
 * does not, because it is checked after everything is built. One thread owns an instance.
 */
public final class CompileBudget {
  private long characterCount;
  private int fuzzyTermCount;
  private long automatonByteCount;

  /** Counts {@code text}, which is about to be analysed or made an automaton, once per field. */
  void addText(String text, int fieldCount) {
    characterCount += (text.length() + 1L) * fieldCount;
    QueryLimits.checkLimit(
        "the length of all match texts and patterns, counted once per field,",
        characterCount,
        QueryLimits.MAX_TOTAL_TEXT_LENGTH);
  }

  void addFuzzyTerm() {
    QueryLimits.checkLimit(
        "the number of fuzzy terms", ++fuzzyTermCount, QueryLimits.MAX_CLAUSE_COUNT);
  }

  /**
   * A short pattern can have a large automaton: that of {@code *a???} doubles with each {@code ?}.
   */
  void addAutomaton(long byteCount) {
    automatonByteCount += byteCount;
    QueryLimits.checkLimit(
        "the size in bytes of all compiled patterns",
        automatonByteCount,
        QueryLimits.MAX_AUTOMATON_BYTES);
  }
}
