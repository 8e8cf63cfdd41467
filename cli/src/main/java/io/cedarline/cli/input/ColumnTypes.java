package io.cedarline.cli.input;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How the columns of a CSV file are converted, by their names. Idempotency keys and derived ids
 * depend on the converted bytes, so a checkpoint keeps these types through changes of the mappings.
 *
 * @param forDocuments fixed for one load
 * @param forIds fixed for all loads from one path
 */
public record ColumnTypes(Map<String, Field> forDocuments, Map<String, Field> forIds) {
  public static final ColumnTypes NONE = new ColumnTypes(Map.of(), Map.of());

  /** {@code geoPoint} is the field of which the column is one coordinate, if any. */
  public record Field(String name, String type, @Nullable String geoPoint) {}

  /** Returns the types with which another load from the same path begins. */
  public ColumnTypes keepIdTypes() {
    return new ColumnTypes(Map.of(), forIds);
  }
}
