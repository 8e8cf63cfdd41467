package io.cedarline.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.common.text.TextTable;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;

/** Prints arrays of JSON objects as text tables. */
final class JsonTables {
  private JsonTables() {}

  /** Prints nothing if {@code rows} is empty. Spaces separate the {@code columnNames}. */
  static void printTable(PrintWriter output, JsonNode rows, String columnNames) {
    if (rows.isEmpty()) {
      return;
    }
    List<String> columns = List.of(columnNames.split(" "));
    List<List<String>> lines = new ArrayList<>(List.of(columns));
    for (JsonNode row : rows) {
      lines.add(columns.stream().map(column -> row.path(column).asText("-")).toList());
    }
    output.printf("%n%s", TextTable.format(lines));
  }
}
