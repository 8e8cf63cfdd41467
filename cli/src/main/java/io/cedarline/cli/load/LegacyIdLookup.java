package io.cedarline.cli.load;

import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.load.SendOptions.UncertainRows;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the documents of CSV rows that the {@link IdLog} lacks, because release 0.2.0 loaded them,
 * the log is lost, or the index is a restored copy. It asks the index for the ids that other column
 * types would have given each row. One thread owns an instance.
 */
final class LegacyIdLookup {
  static final int IDS_PER_REQUEST = 5000;

  /**
   * @param likelyIds a document with one of these is the row's
   * @param uncertainIds a document with one of these may also be that of a row since corrected
   */
  private record PendingRow(
      long number,
      long line,
      Set<String> columnNames,
      RowIdentity identity,
      List<String> likelyIds,
      List<String> uncertainIds) {}

  private final Checkpoint start;
  private final IdLog idLog;
  private final List<IdLog> otherLogs;
  private final Set<Integer> retypedColumnIndices;
  private final Function<List<String>, Set<String>> existingIdFinder;
  private final RowIdentity.Factory identities;
  private final DerivedIds candidateIds;

  private final List<PendingRow> pendingRows = new ArrayList<>();
  private final Set<String> pendingIds = new HashSet<>();

  /** These rows choose last, because a row that matches a document exactly has precedence. */
  private final List<PendingRow> deferredRows = new ArrayList<>();

  private final Map<String, Queue<String>> existingIdsByPrefix = new HashMap<>();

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
      Set<Integer> retypedColumnIndices,
      Function<List<String>, Set<String>> existingIdFinder) {
    this.start = start;
    this.idLog = idLog;
    this.otherLogs = otherLogs;
    this.retypedColumnIndices = retypedColumnIndices;
    this.existingIdFinder = existingIdFinder;
    identities = new RowIdentity.Factory(start.path());
    candidateIds = new DerivedIds(start.path());
  }

  /**
   * Records the ids that it finds in the log. Throws if {@code action} has to decide, but does not.
   */
  void assignIds(RowSource source, UncertainRows action, Runnable rowListener) throws IOException {
    source.readRows(
        row -> {
          if (row instanceof Row.Write write) {
            addRow(write);
          }
          rowCount++;
          rowListener.run();
        });
    lookUpPendingRows();
    deferredRows.removeIf(row -> tryAssignId(row, findAvailableId(row.likelyIds)));
    for (PendingRow row : deferredRows) {
      if (!tryAssignId(row, selectUncertainId(row, action))) {
        recordMissingRow(row);
      }
    }
    if (action != UncertainRows.RESEND) {
      checkMissingRows();
    }
    idLog.flushEntries();
  }

  private void addRow(Row.Write write) {
    CsvRow row = Objects.requireNonNull(write.csvRow());
    RowIdentity identity = identities.identifyRow(write);
    String documentId = idLog.findDocumentId(identity);
    idLog.reserveId(documentId);
    Map<String, String> idsByBody = new HashMap<>();
    Function<String, String> idDeriver =
        body -> idsByBody.computeIfAbsent(body, candidateIds::deriveId);
    List<String> likelyIds =
        Stream.concat(
                row.formatLegacyBodies(false).stream().map(idDeriver),
                otherLogs.stream().map(log -> log.findDocumentId(identity)))
            .toList();
    List<String> uncertainIds =
        Stream.concat(Stream.of(Objects.requireNonNull(write.body())), formatUncertainBodies(row))
            .map(idDeriver)
            .toList();
    // Rows that had one document can have its ids in any order.
    for (String id : idsByBody.values()) {
      String firstId = DerivedIds.getPrefix(id) + 1;
      if (!id.equals(firstId)) {
        Stream.of(firstId, id).filter(idLog::isAvailable).forEach(pendingIds::add);
      }
    }
    PendingRow pending =
        new PendingRow(
            rowCount,
            write.line(),
            Set.copyOf(row.getCells().keySet()),
            identity,
            likelyIds,
            uncertainIds);
    if (idLog.hasEntry(identity)) {
      recordFoundRow(pending);
    } else {
      pendingRows.add(pending);
      pendingIds.add(documentId);
      pendingIds.addAll(likelyIds);
      pendingIds.addAll(uncertainIds);
    }
    if (pendingIds.size() >= IDS_PER_REQUEST) {
      lookUpPendingRows();
    }
  }

  /** A restart after release 0.2.0 has that release's row count, for {@link #checkMissingRows}. */
  private Stream<String> formatUncertainBodies(CsvRow row) {
    LoadState state = start.resolveState();
    return state.isRestart() && state.legacyRowCount() > 0
        ? Stream.empty()
        : Stream.concat(
            row.formatLegacyBodies(true).stream(),
            retypedColumnIndices.stream()
                .flatMap(index -> row.formatRetypedBodies(index).stream()));
  }

  private void lookUpPendingRows() {
    Set<String> existingIds = existingIdFinder.apply(List.copyOf(pendingIds));
    for (String id : existingIds) {
      if (idLog.isAvailable(id)) {
        existingIdsByPrefix
            .computeIfAbsent(DerivedIds.getPrefix(id), _ -> new ArrayDeque<>(1))
            .add(id);
      }
    }
    for (PendingRow row : pendingRows) {
      if (existingIds.contains(idLog.findDocumentId(row.identity))) {
        recordFoundRow(row);
      } else if (isInFlight(row)
          || Stream.concat(row.likelyIds.stream(), row.uncertainIds.stream())
              .anyMatch(existingIds::contains)) {
        deferredRows.add(row);
      } else {
        recordMissingRow(row);
      }
    }
    pendingRows.clear();
    pendingIds.clear();
  }

  private @Nullable String findAvailableId(List<String> ids) {
    for (String id : ids) {
      Queue<String> existingIds = existingIdsByPrefix.get(DerivedIds.getPrefix(id));
      while (existingIds != null && !existingIds.isEmpty()) {
        if (idLog.isAvailable(existingIds.element())) {
          return existingIds.element();
        }
        existingIds.remove();
      }
    }
    return null;
  }

  private @Nullable String selectUncertainId(PendingRow row, UncertainRows action) {
    String id = findAvailableId(row.uncertainIds);
    if (id == null || row.number < start.endRow() || action == UncertainRows.SKIP) {
      return id;
    }
    if (action == UncertainRows.RESEND) {
      return null;
    }
    throw new IllegalArgumentException(
        ("line %d equals document [%s] except for a column's type or a null marker, and the state"
                + " directory has no record of that document's row, so no row was written. If such"
                + " rows were loaded before, pass --uncertain-rows skip. If they are new or"
                + " corrected, pass --uncertain-rows resend.")
            .formatted(row.line, id));
  }

  private boolean tryAssignId(PendingRow row, @Nullable String id) {
    if (id != null) {
      idLog.assignId(row.identity, id);
      recordFoundRow(row);
    }
    return id != null;
  }

  private void recordFoundRow(PendingRow row) {
    foundCount++;
    provenColumns.addAll(row.columnNames);
  }

  private boolean isInFlight(PendingRow row) {
    return row.number >= start.firstRow() && row.number < start.endRow();
  }

  private void recordMissingRow(PendingRow row) {
    row.columnNames.forEach(name -> firstMissingLinesByColumn.putIfAbsent(name, row.line));
    // A bulk of the interrupted process can still be applied after the lookup.
    if (isInFlight(row)
        && !row.likelyIds.isEmpty()
        && idLog.isAvailable(row.likelyIds.getFirst())) {
      idLog.assignId(row.identity, row.likelyIds.getFirst());
    }
  }

  /** Throws if a row that was not found may have a document with an unknown conversion. */
  private void checkMissingRows() {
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
