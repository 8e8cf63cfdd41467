package io.cedarline.cli.input;

import com.fasterxml.jackson.databind.node.ArrayNode;
import io.cedarline.common.json.Json;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/** The cells of a CSV row, before their conversion to fields. Immutable. */
public final class CsvRow {
  private final List<String> columnNames;
  private final List<String> values;
  private final InputOptions options;
  private final LegacyConverter legacyConverter;

  CsvRow(
      List<String> columnNames,
      List<String> values,
      InputOptions options,
      LegacyConverter legacyConverter) {
    this.columnNames = columnNames;
    this.values = values;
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

  /** Stored ids are hashes of this text, so its format must never change. */
  String formatIdentity() {
    ArrayNode identity = Json.MAPPER.createArrayNode();
    identity
        .add(Objects.toString(options.numberStyle, ""))
        .add(Objects.toString(options.datePattern, ""));
    getCells().forEach((name, value) -> identity.add(name).add(value));
    return identity.toString();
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
