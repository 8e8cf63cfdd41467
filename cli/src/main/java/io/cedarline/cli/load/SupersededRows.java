package io.cedarline.cli.load;

import com.carrotsearch.hppc.BitSet;
import com.carrotsearch.hppc.LongLongHashMap;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.input.RowTarget;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rejected rows that precede a loaded row with the same id. Loading a correction of one
 * would undo that later row, unless both are partial updates of different fields. An instance is
 * used once, by one thread.
 */
final class SupersededRows {
  private static final String ANY_WRITE = "any";
  private static final String WHOLE_DOCUMENT = "whole";

  /** A key is an id and a {@linkplain #listScopes scope}. */
  private record RejectedKey(long rowNumber, long line, long keyHash) {}

  private final BitSet rejectedRows;
  private final List<RejectedKey> rejectedKeys = new ArrayList<>();

  /** The line of the last loaded row, or 0, for each key of a rejected row. */
  private final LongLongHashMap loadedLinesByKeyHash = new LongLongHashMap();

  private long rowCount;

  private SupersededRows(BitSet rejectedRows) {
    this.rejectedRows = rejectedRows;
  }

  /** Returns a subset of {@code rejectedRows}, and gives {@code warnings} one line for each. */
  static BitSet findRows(RowSource source, BitSet rejectedRows, Consumer<String> warnings)
      throws IOException {
    SupersededRows search = new SupersededRows(rejectedRows);
    if (source.hasOwnIds() && !rejectedRows.isEmpty()) {
      source.readTargets(search::addRow);
    }
    BitSet supersededRows = new BitSet();
    for (RejectedKey key : search.rejectedKeys) {
      long loadedLine = search.loadedLinesByKeyHash.get(key.keyHash);
      if (loadedLine > key.line && !supersededRows.get(key.rowNumber)) {
        supersededRows.set(key.rowNumber);
        warnings.accept(
            "line %d is not in the file of rejected rows, because its correction would overwrite line %d, which has the same id"
                .formatted(key.line, loadedLine));
      }
    }
    return supersededRows;
  }

  private void addRow(RowTarget row) {
    long rowNumber = rowCount++;
    boolean isRejected = rejectedRows.get(rowNumber);
    for (String id : row.ids()) {
      for (String scope : listScopes(row.updatedFields(), isRejected)) {
        long keyHash = DerivedIds.hashText(id + "\0" + scope);
        if (isRejected) {
          rejectedKeys.add(new RejectedKey(rowNumber, row.line(), keyHash));
          loadedLinesByKeyHash.putIfAbsent(keyHash, 0);
        } else if (loadedLinesByKeyHash.containsKey(keyHash)) {
          loadedLinesByKeyHash.put(keyHash, row.line());
        }
      }
    }
  }

  /** A rejected row conflicts with a loaded row of its id if they share a scope. */
  private static List<String> listScopes(@Nullable Set<String> updatedFields, boolean isRejected) {
    if (updatedFields == null) {
      return isRejected ? List.of(ANY_WRITE) : List.of(ANY_WRITE, WHOLE_DOCUMENT);
    }
    return Stream.concat(
            Stream.of(isRejected ? WHOLE_DOCUMENT : ANY_WRITE),
            updatedFields.stream().map(field -> "." + field))
        .toList();
  }
}
