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
 * keeps its ids unless an old path still has it. A load is one content of one file, read with one
 * set of options, and only the latest load under a path can be continued.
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

    boolean hasExistingPath() {
      return getState().paths().stream().map(Path::of).anyMatch(Files::exists);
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
    // The checkpoints of 0.2.0 have negative sequences.
    nextSequence =
        allLoads.isEmpty() ? 1 : Math.max(0, allLoads.getLast().getState().sequence()) + 1;
  }

  /**
   * Returns where to begin. Without {@code --restart}, it refuses whatever could double a write.
   * With it, an unfinished load still resumes, so that repeating a command is safe.
   */
  Checkpoint findStart(Request request, Consumer<String> warnings) {
    Load previous = findPreviousLoad(request);
    Load original = findOriginal(request);
    if (original != null) {
      if (previous == null && isRenamed(original)) {
        previous = original;
      } else if (!isSeparateFile(request, original, previous)) {
        return continueOriginal(request, original, warnings);
      }
    }
    if (previous == null) {
      checkFormerLinkTargets(request);
      return beginLoad(request, null, request.file.getPaths());
    }
    if (previous.hasSameContent
        && previous.checkpoint.options().equals(request.options)
        && !(request.restarts && request.isFinishedBy(previous))) {
      return previous.checkpoint.withState(previous.getState().addPaths(request.file.getPaths()));
    }
    checkRestart(request, previous);
    return beginLoad(request, previous, request.file.getPaths());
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

  /** Returns the load of the same rows without ids, if that was only under other paths. */
  private @Nullable Load findOriginal(Request request) {
    Load own = findLatest(load -> load.hasSameContent && load.hasAnyPath(request.file.getPaths()));
    return request.needsIds && request.rowCount > 0 && own == null
        ? findLatest(Load::hasSameContent)
        : null;
  }

  /** A load without paths repeats an earlier version from elsewhere. */
  private @Nullable Load findLatestVersion(Load version) {
    return findLatest(load -> load.sharesIds(version) && !load.getState().paths().isEmpty());
  }

  private boolean isRenamed(Load load) {
    return load.equals(findLatestVersion(load)) && !load.hasExistingPath();
  }

  /** Returns whether the command asks for further documents with the rows of {@code original}. */
  private static boolean isSeparateFile(Request request, Load original, @Nullable Load previous) {
    if (!request.restarts) {
      return false;
    }
    boolean isCopy =
        original.getState().paths().stream().map(Path::of).anyMatch(request.file::hasCopyAt);
    if (isCopy && !request.isFinishedBy(original)) {
      throw new IllegalArgumentException(
          describeOriginal(request, original)
              + ", whose load is unfinished. Omit --restart to finish it. If this is another file,"
              + " --restart then loads its rows as further documents.");
    }
    if (!isCopy
        && original.hasExistingPath()
        && previous != null
        && !previous.sharesIds(original)) {
      if (request.uncertainRows == UncertainRows.STOP) {
        throw new IllegalArgumentException(
            describeOriginal(request, original)
                + ". If that file was moved here, pass --uncertain-rows skip. To load its rows as"
                + " further documents, pass --uncertain-rows resend.");
      }
      return request.uncertainRows == UncertainRows.RESEND;
    }
    return isCopy
        || (request.isFinishedBy(original) && request.uncertainRows == UncertainRows.RESEND);
  }

  /** The command's path is not recorded, so that its other contents get their own ids. */
  private Checkpoint continueOriginal(Request request, Load original, Consumer<String> warnings) {
    String subject = describeOriginal(request, original);
    String advice =
        "if this is another file, --restart --uncertain-rows resend loads its rows as further"
            + " documents";
    boolean hasSameOptions = original.checkpoint.options().equals(request.options);
    if (!hasSameOptions && !request.restarts) {
      throw new IllegalArgumentException(
          subject + " with other options. Repeat them to resume; " + advice);
    }
    warnings.accept(subject + ", so it counts as that file; " + advice);
    return request.restarts && (!hasSameOptions || request.isFinishedBy(original))
        ? beginLoad(request, original, Set.of())
        : original.checkpoint;
  }

  private static String describeOriginal(Request request, Load original) {
    return "[%s] has no ids, and the content that was loaded from [%s]"
        .formatted(request.file.givenPath(), original.checkpoint.path());
  }

  /** Format version 1 records only the target of a symbolic link, which may have moved since. */
  private void checkFormerLinkTargets(Request request) {
    Load candidate =
        findLatest(
            load ->
                load.getState().sequence() < 0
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
    Load latest = findLatestVersion(previous);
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

  private Checkpoint beginLoad(Request request, @Nullable Load previous, Set<String> newPaths) {
    String idPath = previous == null ? request.file.path().toString() : previous.checkpoint.path();
    Set<String> paths = new TreeSet<>(newPaths);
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
