package io.cedarline.cli.input;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The types that decide the bytes of a file's rows, by the name of their column or field.
 *
 * @param fields without the columns that add nothing to any row
 * @param formerFields the same types, as each earlier release has described them
 */
public record ColumnTypes(Map<String, Field> fields, List<Map<String, Field>> formerFields) {
  /**
   * The field that a column fills.
   *
   * @param geoPoint the field of which the column is one coordinate, if any
   * @param format of a date field, unless it has the default format. For NDJSON, it is instead the
   *     sampled values that the format rejects.
   */
  public record Field(
      String name, String type, @Nullable String geoPoint, @Nullable String format) {}
}
