package io.cedarline.cli.input;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The types that decide the bytes of a file's rows, by the name of their column or field. */
public record ColumnTypes(Map<String, Field> fields) {
  /**
   * The field that a column fills.
   *
   * @param geoPoint the field of which the column is one coordinate, if any
   * @param format of a date field, unless it has the default format
   */
  public record Field(
      String name, String type, @Nullable String geoPoint, @Nullable String format) {}
}
