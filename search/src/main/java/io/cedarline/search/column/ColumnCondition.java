package io.cedarline.search.column;

/** A constant-score query that matches the documents with a doc value that passes a predicate. */
public interface ColumnCondition {
  String getField();

  /** Returns the predicate for the segments of the search's target at {@code targetIndex}. */
  ValuePredicate getPredicate(int targetIndex);
}
