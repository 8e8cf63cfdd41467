package io.cedarline.cli.input;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the columns of a CSV file are converted, by their names. A repeated idempotency key needs the
 * same bytes, so a checkpoint keeps these types through changes of the mappings.
 */
public record ColumnTypes(Map<String, Field> fields) {
  public static final ColumnTypes NONE = new ColumnTypes(Map.of());

  /** {@code geoPoint} is the field of which the column is one coordinate, if any. */
  public record Field(String name, String type, @Nullable String geoPoint) {}
}
