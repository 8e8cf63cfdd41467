package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.load.SendOptions.UncertainRows;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the earlier loads into an index which load a command continues or begins. Immutable.
 *
 * <p>A file is identified by its path, as given or with links resolved. Known content at a new path
 * is a moved file if its old paths are gone. A load is one content of one file, read with one set
 * of options, and only the latest load under a path can be continued.
 */
final class LoadHistory {
  private static final String RESTART_ADVICE =
      "--restart loads the whole file again: each row with an id is then a new write and a new feed"
          + " event, and a row without one is written only if it is new";

  /** {@code hasSameContent} compares the load with the command's file. */
  record Load(Checkpoint checkpoint, boolean hasSameContent) {
    LoadState getState() {
      return checkpoint.resolveState();
    }

    boolean hasAnyPath(Set<String> paths) {
      return !Collections.disjoint(getState().paths(), paths);
    }

    boolean sharesIds(Load other) {
      return checkpoint.path().equals(other.checkpoint.path());
    }
  }

  /** A command. {@code needsIds} is whether its file has rows without ids. */
  record Request(
      FileSnapshot file,
      String options,
      long rowCount,
      boolean needsIds,
      boolean restarts,
      UncertainRows uncertainRows) {
    boolean isFinishedBy(Load load) {
      return load.checkpoint.firstRow() >= rowCount && !load.getState().needsRefresh();
    }
  }

  /** The loads that may have written, newest first. */
  private final List<Load> loads;

  private final long nextSequence;

  /** {@code allLoads} has the oldest first. */
  LoadHistory(List<Load> allLoads) {
    loads = allLoads.reversed().stream().filter(load -> load.checkpoint.mayHaveWritten()).toList();
    nextSequence = allLoads.isEmpty() ? 1 : allLoads.getLast().getState().sequence() + 1;
  }

  /**
   * Returns where to begin. Without {@code --restart}, it refuses whatever could double a write.
   * With it, an unfinished load still resumes, so that repeating a command is safe.
   */
  Checkpoint findStart(Request request, Consumer<String> warnings) {
    Load previous = findPreviousLoad(request);
    Load sameContent = request.rowCount == 0 ? null : findLatest(Load::hasSameContent);
    if (previous == null && sameContent != null) {
      if (isMoved(sameContent)) {
        previous = sameContent;
      } else if (!request.restarts || !request.isFinishedBy(sameContent)) {
        return continueFromCopy(request, sameContent, warnings);
      }
    }
    if (previous == null) {
      checkFormerLinkTargets(request);
      return beginLoad(request, null);
    }
    if (previous.hasSameContent
        && previous.checkpoint.options().equals(request.options)
        && !(request.restarts && request.isFinishedBy(previous))) {
      return previous.checkpoint.withState(previous.getState().addPaths(request.file.getPaths()));
    }
    checkRestart(request, previous);
    return beginLoad(request, previous);
  }

  private @Nullable Load findLatest(Predicate<Load> filter) {
    return loads.stream().filter(filter).findFirst().orElse(null);
  }

  private @Nullable Load findPreviousLoad(Request request) {
    Set<String> paths = request.file.getPaths();
    if (!request.needsIds) {
      // Equal content makes equal writes, whatever its path.
      return findLatest(
          load -> load.hasAnyPath(paths) || (load.hasSameContent && request.rowCount > 0));
    }
    // The target of a link keeps the ids that it has.
    Load ofTarget = findLatest(load -> load.hasAnyPath(Set.of(request.file.path().toString())));
    return findLatest(
        load -> load.hasAnyPath(paths) && (ofTarget == null || load.sharesIds(ofTarget)));
  }

  private boolean isMoved(Load load) {
    return load.equals(findLatest(load::sharesIds))
        && load.getState().paths().stream().map(Path::of).noneMatch(Files::exists);
  }

  /** The copy's path is not recorded, so that its later contents get their own ids. */
  private static Checkpoint continueFromCopy(
      Request request, Load original, Consumer<String> warnings) {
    String subject =
        "[%s] has no ids, and the content that was loaded from [%s]"
            .formatted(request.file.givenPath(), original.checkpoint.path());
    if (request.restarts) {
      throw new IllegalArgumentException(
          subject
              + ", whose load is unfinished. Omit --restart to finish it. If this is another file,"
              + " --restart then loads its rows as further documents.");
    }
    String advice = "if this is another file, --restart loads its rows as further documents";
    if (!original.checkpoint.options().equals(request.options)) {
      throw new IllegalArgumentException(
          subject + " with other options. Repeat them to resume; " + advice);
    }
    warnings.accept(subject + ", so this continues that load; " + advice);
    return original.checkpoint;
  }

  /** Format version 1 records only the target of a symbolic link, which may have moved since. */
  private void checkFormerLinkTargets(Request request) {
    Load candidate =
        findLatest(
            load ->
                load.getState().sequence() == 0
                    && load.getState().paths().size() == 1
                    && load.checkpoint.options().equals(request.options)
                    && request.file.mayHaveResolvedTo(Path.of(load.checkpoint.path())));
    if (candidate != null && request.needsIds && request.uncertainRows != UncertainRows.RESEND) {
      throw new IllegalArgumentException(
          ("[%1$s] has no ids and is behind a symbolic link, and release 0.2.0 did not record"
                  + " whether it loaded [%2$s] through that link. If this is a new version of that"
                  + " file, copy it to [%2$s], point the link there and pass --restart. If it is"
                  + " another file, pass --uncertain-rows resend.")
              .formatted(request.file.givenPath(), candidate.checkpoint.path()));
    }
  }

  private void checkRestart(Request request, Load previous) {
    if (!request.restarts && previous.hasSameContent) {
      throw new IllegalArgumentException(
          "this file was loaded with other options; repeat them to resume. " + RESTART_ADVICE);
    } else if (!request.restarts) {
      throw new IllegalArgumentException(
          "["
              + request.file.givenPath()
              + "] has changed since it was loaded into this index. To add only corrected rows, put"
              + " them in a new file. "
              + RESTART_ADVICE);
    }
    Load latest = findLatest(previous::sharesIds);
    if (request.needsIds
        && !previous.hasSameContent
        && latest != null
        && !latest.equals(previous)
        && request.uncertainRows != UncertainRows.SKIP) {
      throw new IllegalArgumentException(
          ("[%s] and %s count as one file, because it was moved or a link had both as targets, but"
               + " they have changed separately. To load rows that both have only once, pass"
               + " --uncertain-rows skip. Otherwise put the rows that are not loaded yet in a new"
               + " file.")
              .formatted(request.file.givenPath(), latest.getState().paths()));
    }
  }

  private Checkpoint beginLoad(Request request, @Nullable Load previous) {
    String idPath = previous == null ? request.file.path().toString() : previous.checkpoint.path();
    Set<String> paths = new TreeSet<>(request.file.getPaths());
    Load replaced =
        findLatest(load -> load.hasSameContent && load.checkpoint.path().equals(idPath));
    if (replaced != null) {
      replaced.getState().paths().stream()
          .filter(path -> replaced.equals(findLatest(load -> load.hasAnyPath(Set.of(path)))))
          .forEach(paths::add);
    }
    long legacyRowCount = previous == null ? 0 : previous.getState().legacyRowCount();
    return Checkpoint.createInitial(
        idPath,
        request.options,
        new LoadState(
            nextSequence, paths, ColumnTypes.NONE, previous != null, true, true, legacyRowCount));
  }
}
