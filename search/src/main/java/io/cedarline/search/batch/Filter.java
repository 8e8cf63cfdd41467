package io.cedarline.search.batch;

import java.util.List;

/** Decides which documents match a query, without scores. Deleted documents match too. */
sealed interface Filter
    permits SetFilter,
        ColumnFilter,
        AndFilter,
        OrFilter,
        LazyTermsFilter,
        PhraseFilter,
        NestedFilter,
        ScorerFilter {
  /** Returns an estimate of the number of matches in all segments. */
  long estimateCount();

  /** Writes the ascending slots of the matches in a non-empty batch, and returns their number. */
  int selectSlots(Batch batch, int[] slots);

  /** Returns few and small sets whose union holds every match; empty if none are known. */
  List<SetFilter> findCover();

  /** Returns whether {@link #addMatches} is supported, which is cheap for each window. */
  default boolean isUnionOfSets() {
    return false;
  }

  /** Makes every match in the window a candidate. */
  default void addMatches(Window window) {
    throw new UnsupportedOperationException(getClass() + " is not a union of sets");
  }
}
