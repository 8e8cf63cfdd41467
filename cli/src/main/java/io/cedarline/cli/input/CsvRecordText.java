package io.cedarline.cli.input;

import io.cedarline.cli.input.CsvReader.Cells;
import java.util.SortedMap;
import org.apache.commons.csv.CSVFormat;

/**
 * The text of a CSV record. {@code columnIndices} has the index of each column by its name. The
 * first {@code cellCount} cells are written, the last one as a marker if {@code needsMarker}.
 */
record CsvRecordText(
    CSVFormat format,
    SortedMap<String, Integer> columnIndices,
    Cells cells,
    int cellCount,
    boolean needsMarker)
    implements RecordText {
  /** Keeps a shifted row recognizable in a file that has no regular row. */
  private static final String SURPLUS_CELL = "(surplus cell)";

  @Override
  public String formatRecord() {
    Object[] values = cells.rawRecord().stream().limit(cellCount).toArray();
    if (needsMarker) {
      values[cellCount - 1] = SURPLUS_CELL;
    }
    return format.format(values) + "\n";
  }

  @Override
  public String formatContent() {
    StringBuilder content = new StringBuilder();
    columnIndices.forEach(
        (name, index) -> {
          if (index < cells.values().size() && !cells.values().get(index).isEmpty()) {
            content.append(name).append('\0').append(cells.values().get(index)).append('\0');
          }
        });
    return content.toString();
  }
}
