package io.cedarline.cli.load;

import com.carrotsearch.hppc.BitSet;
import com.carrotsearch.hppc.LongLongHashMap;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds the rejected rows that precede a loaded row with the same id. Loading a correction of one
 * would undo that later row. An instance is used once, by one thread.
 */
final class SupersededRows {
  private record RejectedId(long rowNumber, long line, long idHash) {}

  private final BitSet rejectedRows;
  private final List<RejectedId> rejectedIds = new ArrayList<>();

  /** The line of the last loaded row, or 0, for the id of each rejected row. */
  private final LongLongHashMap loadedLinesByIdHash = new LongLongHashMap();

  private long rowCount;

  private SupersededRows(BitSet rejectedRows) {
    this.rejectedRows = rejectedRows;
  }

  /** Returns a subset of {@code rejectedRows}, and gives {@code warnings} one line for each. */
  static BitSet findRows(RowSource source, BitSet rejectedRows, Consumer<String> warnings)
      throws IOException {
    SupersededRows search = new SupersededRows(rejectedRows);
    if (source.hasOwnIds() && !rejectedRows.isEmpty()) {
      source.readIds(search::addRow);
    }
    BitSet supersededRows = new BitSet();
    for (RejectedId id : search.rejectedIds) {
      long loadedLine = search.loadedLinesByIdHash.get(id.idHash);
      if (loadedLine > id.line && !supersededRows.get(id.rowNumber)) {
        supersededRows.set(id.rowNumber);
        warnings.accept(
            "line %d is not in the file of rejected rows, because its correction would overwrite line %d, which has the same id"
                .formatted(id.line, loadedLine));
      }
    }
    return supersededRows;
  }

  private void addRow(List<String> ids, long line) {
    long rowNumber = rowCount++;
    for (String id : ids) {
      long idHash = DerivedIds.hashText(id);
      if (rejectedRows.get(rowNumber)) {
        rejectedIds.add(new RejectedId(rowNumber, line, idHash));
        loadedLinesByIdHash.putIfAbsent(idHash, 0);
      } else if (loadedLinesByIdHash.containsKey(idHash)) {
        loadedLinesByIdHash.put(idHash, line);
      }
    }
  }
}
