package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** The values of a list of documents. Those of one document ascend. */
public record NumericRows(NumberArray values, int @Nullable [] offsets, int[] rows)
    implements RowLayout {}
