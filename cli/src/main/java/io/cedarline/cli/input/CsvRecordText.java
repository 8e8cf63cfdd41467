package io.cedarline.cli.input;

import io.cedarline.cli.input.CsvReader.Cells;
import java.util.SortedMap;
import org.apache.commons.csv.CSVFormat;

/**
 * The text of a CSV record. {@code columnIndices} has the index of each column by its name, and
 * {@code suffix} fills an empty last cell when the record is written.
 */
record CsvRecordText(
    CSVFormat format, SortedMap<String, Integer> columnIndices, Cells cells, String suffix)
    implements RecordText {
  @Override
  public String formatRecord() {
    return format.format(cells.rawRecord().stream().toArray()) + suffix + "\n";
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
