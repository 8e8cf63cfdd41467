package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.input.CsvRow;
import io.cedarline.cli.input.Row;
import io.cedarline.cli.input.RowSource;
import io.cedarline.cli.load.LoadHistory.Load;
import io.cedarline.cli.load.LoadHistory.Request;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the index from which path the ids of a file's rows were derived. One thread owns an
 * instance.
 */
final class IdPathLookup {
  private static final int MAX_CANDIDATE_COUNT = 1000;
  private static final int MAX_SAMPLE_SIZE = 32;

  /**
   * The number of checked paths, each a pass over the file, after which an empty index ends the
   * lookup.
   */
  private static final int MAX_PATH_COUNT_IF_EMPTY = 3;

  private record RowIds(List<String> ids, List<String> excludedIds) {}

  private final CheckpointStore store;
  private final RowSource source;
  private final Function<List<String>, Set<String>> existingIdFinder;
  private final BooleanSupplier isIndexEmpty;
  private final Consumer<String> warnings;
  private final TargetIndex.Description index;
  private boolean hasFoundRow;

  IdPathLookup(
      CheckpointStore store,
      RowSource source,
      TargetIndex.Description index,
      Function<List<String>, Set<String>> existingIdFinder,
      BooleanSupplier isIndexEmpty,
      Consumer<String> warnings) {
    this.store = store;
    this.source = source;
    this.index = index;
    this.existingIdFinder = existingIdFinder;
    this.isIndexEmpty = isIndexEmpty;
    this.warnings = warnings;
  }

  /**
   * Returns null unless the index has rows of the file under a path that {@code history} lacks for
   * it. A restore changes the index's UUID, so the checkpoints of a moved or linked file are then
   * among those of other indices. If they are lost, the link's possible targets are tried.
   */
  @Nullable String findRestoredIdPath(Request request, LoadHistory history, @Nullable Load previous)
      throws IOException {
    if (index.isNew()) {
      return null;
    }
    Set<String> checkedPaths = new HashSet<>();
    checkedPaths.add(
        previous == null ? request.file().path().toString() : previous.checkpoint().path());
    List<LoadHistory> otherHistories = store.readOtherHistories(warnings);
    boolean hasCountedDocuments = false;
    for (LoadHistory other : otherHistories) {
      if (!hasCountedDocuments && checkedPaths.size() >= MAX_PATH_COUNT_IF_EMPTY) {
        if (isIndexEmpty.getAsBoolean()) {
          return null;
        }
        hasCountedDocuments = true;
      }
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
    if (previous != null || request.uncertainRows() == SendOptions.UncertainRows.RESEND) {
      return null;
    }
    return findFormerLinkTarget(
        request,
        request.file().listLinkTargetCandidates().stream()
            .map(Path::toString)
            .filter(path -> !history.hasIdPath(path))
            .filter(path -> otherHistories.stream().noneMatch(other -> other.hasIdPath(path)))
            .limit(MAX_CANDIDATE_COUNT)
            .toList());
  }

  /**
   * Returns the one of {@code candidatePaths}, which no checkpoint records, from which the file's
   * ids were derived, or null. The matching documents may be those of another file, so a match
   * throws unless {@code --uncertain-rows skip} confirms it.
   */
  private @Nullable String findFormerLinkTarget(Request request, List<String> candidatePaths)
      throws IOException {
    String idPath = candidatePaths.isEmpty() ? null : findLikeliestIdPath(request, candidatePaths);
    if (idPath == null || hasAnyRow(request.file().path().toString(), null)) {
      return null;
    }
    if (request.uncertainRows() == SendOptions.UncertainRows.SKIP) {
      return idPath;
    }
    throw new IllegalArgumentException(
        ("[%s] has no ids and is behind a symbolic link, and has rows that were loaded with the ids"
                + " of [%s]. The state directory has no record of that load, so no row was written."
                + " If the link had that target, pass --uncertain-rows skip, which loads each row"
                + " once. Otherwise pass --uncertain-rows resend, which loads all rows as further"
                + " documents.")
            .formatted(request.file().givenPath(), idPath));
  }

  /** Returns the path under which most sampled rows have a document, or null if none has one. */
  private @Nullable String findLikeliestIdPath(Request request, List<String> candidatePaths)
      throws IOException {
    List<Row.Write> sample = sampleRows(Math.ceilDiv(request.rowCount(), MAX_SAMPLE_SIZE));
    String likeliestPath = null;
    int maxMatchCount = 0;
    for (String path : candidatePaths) {
      List<String> ids =
          sample.stream().map(createIdDeriver(path)).flatMap(List::stream).distinct().toList();
      int matchCount = existingIdFinder.apply(ids).size();
      if (matchCount > maxMatchCount) {
        likeliestPath = path;
        maxMatchCount = matchCount;
      }
    }
    return likeliestPath;
  }

  /** Returns one in {@code stride} of the rows without ids. */
  private List<Row.Write> sampleRows(long stride) throws IOException {
    source.resolveFields(index.mappings(), ColumnTypes.NONE, _ -> {});
    List<Row.Write> sample = new ArrayList<>();
    AtomicLong rowIndex = new AtomicLong();
    source.readRows(
        row -> {
          if (row instanceof Row.Write write
              && write.needsId()
              && rowIndex.getAndIncrement() % stride == 0) {
            sample.add(write);
          }
        });
    return sample;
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
