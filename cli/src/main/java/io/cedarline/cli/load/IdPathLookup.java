package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.load.LoadHistory.Load;
import io.cedarline.cli.load.LoadHistory.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the index from which path the ids of a file's rows were derived. One thread owns an
 * instance.
 */
final class IdPathLookup {
  private record RowIds(List<String> ids, List<String> excludedIds) {}

  private final CheckpointStore store;
  private final RowSource source;
  private final Function<List<String>, Set<String>> existingIdFinder;
  private final Consumer<String> warnings;
  private final TargetIndex.Description index;
  private boolean hasFoundRow;

  IdPathLookup(
      CheckpointStore store,
      RowSource source,
      TargetIndex.Description index,
      Function<List<String>, Set<String>> existingIdFinder,
      Consumer<String> warnings) {
    this.store = store;
    this.source = source;
    this.index = index;
    this.existingIdFinder = existingIdFinder;
    this.warnings = warnings;
  }

  /**
   * Returns null unless the index has rows of the file under a path that {@code history} lacks for
   * it. A restore changes the index's UUID, so the checkpoints of a moved or linked file are then
   * among those of other indices.
   */
  @Nullable String findRestoredIdPath(Request request, LoadHistory history, @Nullable Load previous)
      throws IOException {
    if (index.isNew()) {
      return null;
    }
    Set<String> checkedPaths = new HashSet<>();
    checkedPaths.add(
        previous == null ? request.file().path().toString() : previous.checkpoint().path());
    for (LoadHistory other : store.readOtherHistories(warnings)) {
      Load ofPath = other.findPreviousLoad(request);
      Load original = other.findOriginal(request, ofPath);
      if (original != null
          && checkedPaths.add(original.checkpoint().path())
          && isSameFile(
              request, history, original, LoadHistory.isMoved(request, original, ofPath))) {
        return original.checkpoint().path();
      }
      if (ofPath != null
          && checkedPaths.add(ofPath.checkpoint().path())
          && (previous == null
              ? isSameFile(request, history, ofPath, true)
              : !history.hasIdPath(ofPath.checkpoint().path())
                  && continuesReplacedFile(request, previous, ofPath))) {
        return ofPath.checkpoint().path();
      }
    }
    return null;
  }

  /**
   * Returns whether the file has rows of {@code replaced} rather than {@code current}. Throws if it
   * has both.
   */
  boolean continuesReplacedFile(Request request, Load current, Load replaced) throws IOException {
    String currentPath = current.checkpoint().path();
    String replacedPath = replaced.checkpoint().path();
    if (!hasAnyRow(replacedPath, currentPath)) {
      return false;
    }
    if (!hasAnyRow(currentPath, replacedPath)) {
      return true;
    }
    if (request.uncertainRows() == SendOptions.UncertainRows.RESEND) {
      return false;
    }
    throw new IllegalArgumentException(
        ("[%s] has no ids, and has rows of two loaded files: [%s], and [%s], which that replaced."
                + " No row was written. Put the rows that are not loaded yet in a new file, or pass"
                + " --uncertain-rows resend, which loads the rows of the replaced file again.")
            .formatted(request.file().givenPath(), currentPath, replacedPath));
  }

  /** If another file was loaded into this index with those ids, they do not prove a restore. */
  private boolean isSameFile(Request request, LoadHistory history, Load load, boolean isCertain)
      throws IOException {
    String idPath = load.checkpoint().path();
    return hasAnyRow(idPath, null)
        && ((isCertain && !history.hasIdPath(idPath)) || request.confirmSameFile(load));
  }

  /**
   * Returns whether some row has a document under {@code idPath}, but none under {@code
   * excludedPath}.
   */
  boolean hasAnyRow(String idPath, @Nullable String excludedPath) throws IOException {
    source.resolveFields(index.mappings(), ColumnTypes.NONE, _ -> {});
    Function<Row.Write, List<String>> ids = createIdDeriver(idPath);
    Function<Row.Write, List<String>> excludedIds =
        excludedPath == null ? _ -> List.of() : createIdDeriver(excludedPath);
    List<RowIds> rows = new ArrayList<>();
    hasFoundRow = false;
    source.readRows(
        row -> {
          if (!hasFoundRow && row instanceof Row.Write write && write.needsId()) {
            rows.add(new RowIds(ids.apply(write), excludedIds.apply(write)));
            if (rows.size() >= LegacyIdLookup.IDS_PER_REQUEST) {
              lookUpRows(rows);
            }
          }
        });
    lookUpRows(rows);
    return hasFoundRow;
  }

  /** The function returns the ids that a row can have, and must get all rows in their order. */
  private Function<Row.Write, List<String>> createIdDeriver(String idPath) throws IOException {
    boolean isCsv = !source.getColumnTypes().fields().isEmpty();
    List<IdLog> logs = isCsv ? store.readOtherIdLogs(idPath, source) : List.of();
    DerivedIds derivedIds = new DerivedIds(idPath);
    RowIdentity.Factory identities = new RowIdentity.Factory(idPath);
    return write -> {
      Set<String> bodies = new HashSet<>(Set.of(Objects.requireNonNull(write.body())));
      List<String> ids = new ArrayList<>();
      CsvRow cells = write.csvRow();
      if (cells != null) {
        bodies.addAll(cells.formatLegacyBodies(true));
        RowIdentity identity = identities.identifyRow(write);
        logs.forEach(log -> ids.add(log.findDocumentId(identity)));
      }
      bodies.forEach(body -> ids.add(derivedIds.deriveId(body)));
      return ids;
    };
  }

  private void lookUpRows(List<RowIds> rows) {
    Set<String> existingIds =
        existingIdFinder.apply(
            rows.stream()
                .flatMap(row -> Stream.concat(row.ids.stream(), row.excludedIds.stream()))
                .distinct()
                .toList());
    hasFoundRow |=
        rows.stream()
            .anyMatch(
                row ->
                    !Collections.disjoint(existingIds, row.ids)
                        && Collections.disjoint(existingIds, row.excludedIds));
    rows.clear();
  }
}
