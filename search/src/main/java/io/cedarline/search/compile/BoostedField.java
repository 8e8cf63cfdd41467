package io.cedarline.search.compile;

import io.cedarline.search.mapping.FieldType;

/** A mapped field of a {@code multi_match} query. */
record BoostedField(FieldType type, float boost) {}
