package io.cedarline.search.aggregation;

/** The types of value that aggregations distinguish. The wire format stores the name. */
enum ValueKind {
  KEYWORD,
  LONG,
  DOUBLE,
  BOOLEAN,
  DATE,
  GEO_POINT
}
