package io.cedarline.cli.load;

import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * Finds the columns that had another type in an earlier load of a CSV file, by asking the index for
 * the ids that a sample of rows would have had. One thread owns an instance.
 */
final class RetypedColumnProbe {
  private static final int SAMPLE_CELL_COUNT = 2000;

  private final DerivedIds derivedIds;
  private final long rowCount;
  private final Map<String, Integer> columnIndicesById = new HashMap<>();
  private long writeCount;

  RetypedColumnProbe(String idPath, long rowCount) {
    derivedIds = new DerivedIds(idPath);
    this.rowCount = rowCount;
  }

  Set<Integer> findColumnIndices(
      RowSource source, Function<List<String>, Set<String>> existingIdFinder) throws IOException {
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            sampleRow(write);
          }
        });
    columnIndicesById
        .keySet()
        .retainAll(existingIdFinder.apply(List.copyOf(columnIndicesById.keySet())));
    return new TreeSet<>(columnIndicesById.values());
  }

  private void sampleRow(Row.Write write) {
    CsvRow row = Objects.requireNonNull(write.csvRow());
    if (writeCount++ % Math.ceilDiv(rowCount * row.getColumnCount(), SAMPLE_CELL_COUNT) != 0) {
      return;
    }
    Set<String> bodies = new HashSet<>(row.formatLegacyBodies(true));
    bodies.add(Objects.requireNonNull(write.body()));
    for (int index = 0; index < Math.min(row.getColumnCount(), SAMPLE_CELL_COUNT); index++) {
      for (String body : row.formatRetypedBodies(index)) {
        if (bodies.add(body)) {
          columnIndicesById.put(derivedIds.deriveId(body), index);
        }
      }
    }
  }
}
