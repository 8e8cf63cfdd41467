package io.cedarline.search.aggregation;

/** The types of value that aggregations distinguish. The wire format stores the name. */
enum ValueKind {
  KEYWORD,
  IP,
  LONG,
  DOUBLE,
  BOOLEAN,
  DATE,
  GEO_POINT;

  /** Returns whether the values are terms of {@code SORTED_SET} doc values. */
  boolean hasTerms() {
    return this == KEYWORD || this == IP;
  }
}
