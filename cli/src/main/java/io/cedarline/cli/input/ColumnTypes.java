package io.cedarline.cli.input;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The types that decide the bytes of a file's rows, by the name of their column or field.
 *
 * @param emptyColumns those of {@code fields} that add nothing to any row
 * @param formerlyEmptyColumns those that added nothing in release 0.4.0, which omitted null markers
 *     from more types
 */
public record ColumnTypes(
    Map<String, Field> fields, Set<String> emptyColumns, Set<String> formerlyEmptyColumns) {
  /** Returns {@code fields} without {@code emptyColumns}. */
  public Map<String, Field> selectUsedFields() {
    return selectFieldsExcept(emptyColumns);
  }

  /** Returns {@code fields} without {@code formerlyEmptyColumns}. */
  public Map<String, Field> selectFormerlyUsedFields() {
    return selectFieldsExcept(formerlyEmptyColumns);
  }

  private Map<String, Field> selectFieldsExcept(Set<String> columnNames) {
    Map<String, Field> usedFields = new HashMap<>(fields);
    usedFields.keySet().removeAll(columnNames);
    return usedFields;
  }

  /**
   * The field that a column fills.
   *
   * @param geoPoint the field of which the column is one coordinate, if any
   * @param format of a date field, unless it has the default format
   */
  public record Field(
      String name, String type, @Nullable String geoPoint, @Nullable String format) {}
}
