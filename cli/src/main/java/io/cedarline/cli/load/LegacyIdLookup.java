package io.cedarline.cli.load;

import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * Gives each CSV row that release 0.2.0 has loaded the id of its document. The index is asked, so
 * this needs no checkpoint of that release. It also tries the ids that the row has in other
 * indices, of which this one may be a restored copy. One thread owns an instance.
 */
final class LegacyIdLookup {
  private static final int IDS_PER_REQUEST = 5000;

  private record PendingRow(
      long number, long line, Set<String> columnNames, String derivedId, List<String> legacyIds) {}

  private final Checkpoint start;
  private final IdLog idLog;
  private final List<IdLog> otherLogs;
  private final Function<List<String>, Set<String>> existingIdFinder;
  private final DerivedIds derivedIds;
  private final DerivedIds legacyIds;

  /** Counts each form by itself, for rows that were identical only in that form. */
  private final DerivedIds legacyIdsByForm;

  private final List<PendingRow> pendingRows = new ArrayList<>();
  private final List<String> pendingIds = new ArrayList<>();

  /** A row that is found proves how its columns were converted. */
  private final Set<String> provenColumns = new HashSet<>();

  private final Map<String, Long> firstMissingLinesByColumn = new LinkedHashMap<>();
  private long rowCount;
  private long foundCount;

  /** {@code existingIdFinder} returns those of the given ids that have a document. */
  LegacyIdLookup(
      Checkpoint start,
      IdLog idLog,
      List<IdLog> otherLogs,
      Function<List<String>, Set<String>> existingIdFinder) {
    this.start = start;
    this.idLog = idLog;
    this.otherLogs = otherLogs;
    this.existingIdFinder = existingIdFinder;
    derivedIds = new DerivedIds(start.path());
    legacyIds = new DerivedIds(start.path());
    legacyIdsByForm = new DerivedIds(start.path());
  }

  /** Returns false if no row has an id of release 0.2.0. */
  boolean assignIds(RowSource source, Runnable rowListener) throws IOException {
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            addRow(write);
          }
          rowCount++;
          rowListener.run();
        });
    lookUpPendingRows();
    return foundCount > 0 || start.hasBatchInFlight();
  }

  private void addRow(Row.Write write) {
    CsvRow row = Objects.requireNonNull(write.csvRow());
    String derivedId = derivedIds.deriveId(write.formatIdentity());
    // A restart needs no guess about null markers: it has the id log, or checkMissingRows.
    List<String> bodies = row.formatLegacyBodies(!start.resolveState().isRestart());
    Set<String> ids =
        new LinkedHashSet<>(bodies.isEmpty() ? List.of() : legacyIds.deriveIds(bodies));
    bodies.forEach(body -> ids.add(legacyIdsByForm.deriveId(body)));
    for (IdLog otherLog : otherLogs) {
      ids.add(otherLog.findDocumentId(derivedId, Objects.requireNonNull(write.body())));
    }
    if (!idLog.hasDocumentId(derivedId)) {
      pendingIds.addAll(ids);
    }
    pendingRows.add(
        new PendingRow(
            rowCount,
            write.line(),
            Set.copyOf(row.getCells().keySet()),
            derivedId,
            List.copyOf(ids)));
    if (Math.max(pendingIds.size(), pendingRows.size()) >= IDS_PER_REQUEST) {
      lookUpPendingRows();
    }
  }

  private void lookUpPendingRows() {
    Set<String> existingIds = pendingIds.isEmpty() ? Set.of() : existingIdFinder.apply(pendingIds);
    for (PendingRow row : pendingRows) {
      row.legacyIds.stream()
          .filter(existingIds::contains)
          .forEach(id -> idLog.tryAssignId(row.derivedId, id));
      if (idLog.hasDocumentId(row.derivedId)) {
        foundCount++;
        provenColumns.addAll(row.columnNames);
      } else {
        recordMissingRow(row);
      }
    }
    pendingRows.clear();
    pendingIds.clear();
  }

  private void recordMissingRow(PendingRow row) {
    row.columnNames.forEach(name -> firstMissingLinesByColumn.putIfAbsent(name, row.line));
    // A bulk of the interrupted process can still be applied after the lookup.
    if (row.number >= start.firstRow() && row.number < start.endRow() && !row.legacyIds.isEmpty()) {
      idLog.tryAssignId(row.derivedId, row.legacyIds.getFirst());
    }
  }

  /** Throws if a row that was not found may have a document with an unknown conversion. */
  void checkMissingRows() {
    long expectedCount = start.resolveState().legacyRowCount();
    firstMissingLinesByColumn.keySet().removeAll(provenColumns);
    if (foundCount < expectedCount && !firstMissingLinesByColumn.isEmpty()) {
      throw new IllegalArgumentException(
          ("release 0.2.0 or earlier loaded %d rows of [%s], with ids that depend on the column"
               + " types of that time, and only %d of them were found. Rows such as line %d may be"
               + " among the others, so no row was written. If the others have since been edited or"
               + " deleted, in the file or the index, pass --uncertain-rows resend. If the mappings"
               + " have changed, put the rows that are not loaded yet in a new file.")
              .formatted(
                  expectedCount,
                  start.path(),
                  foundCount,
                  firstMissingLinesByColumn.values().iterator().next()));
    }
  }
}
