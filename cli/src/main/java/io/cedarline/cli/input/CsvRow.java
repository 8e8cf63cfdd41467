package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The cells of a CSV row, before their conversion to fields. Immutable. */
public final class CsvRow {
  private final List<String> columnNames;
  private final List<String> values;
  private final Map<Integer, Column> columns;
  private final InputOptions options;
  private final LegacyConverter legacyConverter;

  CsvRow(
      List<String> columnNames,
      List<String> values,
      Map<Integer, Column> columns,
      InputOptions options,
      LegacyConverter legacyConverter) {
    this.columnNames = columnNames;
    this.values = values;
    this.columns = columns;
    this.options = options;
    this.legacyConverter = legacyConverter;
  }

  /** Returns the cells that are not empty, by column name. */
  public SortedMap<String, String> getCells() {
    SortedMap<String, String> cells = new TreeMap<>();
    for (int i = 0; i < values.size(); i++) {
      if (!values.get(i).isEmpty()) {
        cells.put(columnNames.get(i), values.get(i));
      }
    }
    return cells;
  }

  /** Returns text that no type, option or order of columns affects. Its hashes are stored. */
  public String formatCells() {
    ArrayNode identity = Json.MAPPER.createArrayNode();
    getCells().forEach((name, value) -> identity.add(name).add(value));
    return identity.toString();
  }

  /** Returns the options that can change the value of a cell. */
  public String formatValueOptions() {
    return options.numberStyle + "," + options.datePattern;
  }

  /**
   * Returns the value of each of {@link #getCells}, in its order. It is empty for text, and for
   * digits that are not a date, which have only one reading.
   */
  public List<String> formatTypedValues() {
    SortedMap<String, String> typedValues = getCells();
    typedValues.replaceAll((_, _) -> "");
    columns.forEach(
        (index, column) -> {
          String cell = values.get(index);
          JsonNode value = column.parseCell(cell);
          if (value != null && (column.isDate() || !hasOnlyDigits(cell))) {
            typedValues.put(
                columnNames.get(index),
                value.isNumber() ? Double.toString(value.doubleValue()) : value.asText());
          }
        });
    return List.copyOf(typedValues.values());
  }

  public static boolean hasOnlyDigits(String cell) {
    return cell.chars().allMatch(Character::isDigit);
  }

  /** Returns the row's {@code body} with the fractions that {@link Column#FRACTION_TYPE} needs. */
  String addFractions(String body) {
    if (columns.values().stream().noneMatch(Column::needsFraction)) {
      return body;
    }
    ObjectNode document = Json.MAPPER.createObjectNode();
    Column.putCells(columns, values, document);
    columns.values().forEach(column -> column.addFraction(document));
    return document.toString();
  }

  public int getColumnCount() {
    return columnNames.size();
  }

  /** Returns the documents that this row may have made while one column had another type. */
  public List<String> formatRetypedBodies(int columnIndex) {
    return legacyConverter.convertRetypedRow(values, columns, columnIndex);
  }

  /**
   * Returns the documents that release 0.2.0 may have made of this row, the likeliest first.
   *
   * @param omitsMappedMarkers adds those without the null markers of columns that are mapped now,
   *     which are also the documents of a row whose cells were empty
   */
  public List<String> formatLegacyBodies(boolean omitsMappedMarkers) {
    return legacyConverter.convertRow(values, omitsMappedMarkers);
  }
}
