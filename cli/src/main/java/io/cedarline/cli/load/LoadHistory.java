package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.cli.load.SendOptions.UncertainRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the earlier loads into an index which load a command continues or begins. Immutable.
 *
 * <p>A path names the file that was last loaded through it. If it now has the content or the inode
 * of another file, it names that file from then on, provided that both match or the user says so. A
 * load is one content of one file, read with one set of options.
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
      return !Collections.disjoint(getState().paths().keySet(), paths);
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

    /** Returns whether the user counts the file as that of {@code other}, or throws to ask. */
    boolean confirmSameFile(Load other) {
      if (uncertainRows == UncertainRows.STOP) {
        throw new IllegalArgumentException(
            ("[%s] has no ids, and has the %s of a file that was loaded from %s, so no row was"
                    + " written. If it is that file, pass --uncertain-rows skip, which loads each"
                    + " row once. If it is another file, pass --uncertain-rows resend, which"
                    + " loads its rows as further documents.")
                .formatted(
                    file.givenPath(),
                    other.hasSameContent ? "content" : "inode or path",
                    other.getState().paths().keySet()));
      }
      return uncertainRows == UncertainRows.SKIP;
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
        allLoads.stream()
                .flatMap(load -> load.getState().paths().values().stream())
                .reduce(0L, Math::max)
            + 1;
  }

  /**
   * Returns where to begin. Without {@code --restart}, it refuses whatever could double a write.
   * With it, an unfinished load still resumes, so that repeating a command is safe.
   */
  Checkpoint findStart(Request request, IdPathLookup lookup) throws IOException {
    Load previous = findPreviousLoad(request);
    Load original = findOriginal(request, previous);
    if (original != null && isSameFile(request, original, previous)) {
      previous = original;
    } else if (original == null && request.needsIds && findLatest(Load::hasSameContent) == null) {
      String idPath = lookup.findRestoredIdPath(request, this, previous);
      if (idPath != null) {
        return beginLoad(request, null, idPath);
      }
    }
    if (previous == null) {
      checkFormerLinkTargets(request);
      return beginLoad(request, null, request.file.path().toString());
    }
    if (previous.hasSameContent
        && previous.checkpoint.options().equals(request.options)
        && !(request.restarts && request.isFinishedBy(previous))) {
      return previous.checkpoint.withState(previous.getState().addFile(request.file, nextSequence));
    }
    checkRestart(request, previous);
    if (request.needsIds && !previous.hasSameContent) {
      previous = selectFileOfPath(request, previous, lookup);
    }
    return beginLoad(request, previous, previous.checkpoint.path());
  }

  /** After a file was moved onto a loaded path, new content there can continue either file. */
  private Load selectFileOfPath(Request request, Load current, IdPathLookup lookup)
      throws IOException {
    // A loaded target of a link is not confused with the link's other targets.
    Set<String> targetPath = Set.of(request.file.path().toString());
    Set<String> paths = current.hasAnyPath(targetPath) ? targetPath : request.file.getPaths();
    Load replaced = findLatest(load -> load.hasAnyPath(paths) && !load.sharesIds(current));
    return replaced != null && lookup.continuesReplacedFile(request, current, replaced)
        ? replaced
        : current;
  }

  boolean hasIdPath(String idPath) {
    return findLatest(load -> load.checkpoint.path().equals(idPath)) != null;
  }

  private @Nullable Load findLatest(Predicate<Load> filter) {
    return loads.stream().filter(filter).findFirst().orElse(null);
  }

  /** Returns the load with the highest sequence for {@code key}, which is a path or an inode. */
  private @Nullable Load findLastUse(Function<LoadState, Map<String, Long>> sequences, Object key) {
    String name = key.toString();
    return loads.stream()
        .filter(load -> sequences.apply(load.getState()).containsKey(name))
        .max(
            Comparator.comparingLong(
                load -> sequences.apply(load.getState()).getOrDefault(name, 0L)))
        .orElse(null);
  }

  @Nullable Load findPreviousLoad(Request request) {
    if (!request.needsIds) {
      // Equal content makes equal writes, whatever its path.
      return findLatest(
          load ->
              load.hasAnyPath(request.file.getPaths())
                  || (load.hasSameContent && request.rowCount > 0));
    }
    // The target of a link keeps the ids that it has.
    Load ofTarget = findLastUse(LoadState::paths, request.file.path());
    Load ofLink = findLastUse(LoadState::paths, request.file.givenPath());
    return ofTarget == null
            || (ofLink != null
                && ofLink.sharesIds(ofTarget)
                && !ofTarget.hasSameContent
                && ofLink.getState().sequence() > ofTarget.getState().sequence())
        ? ofLink
        : ofTarget;
  }

  /** Returns a load under other paths from which a file without ids may have come. */
  @Nullable Load findOriginal(Request request, @Nullable Load previous) {
    if (!request.needsIds
        || request.rowCount == 0
        || (previous != null && previous.hasSameContent)) {
      return null;
    }
    Load ofInode = findLastUse(LoadState::inodes, request.file.inode());
    if (ofInode != null
        && ofInode.hasSameContent
        && (previous == null || !ofInode.sharesIds(previous))) {
      return ofInode;
    }
    Load ownVersion =
        findLatest(load -> load.hasSameContent && previous != null && load.sharesIds(previous));
    if (ownVersion != null) {
      return ownVersion.hasAnyPath(request.file.getPaths()) ? null : ownVersion;
    }
    Load ofContent = findLatest(Load::hasSameContent);
    if (ofContent != null) {
      return ofContent;
    }
    return ofInode == null
            || (previous != null
                && ofInode.sharesIds(previous)
                && ofInode.hasAnyPath(request.file.getPaths()))
        ? null
        : ofInode;
  }

  private static boolean isSameFile(Request request, Load original, @Nullable Load previous) {
    return (previous != null && previous.sharesIds(original))
        || isMoved(request, original, previous)
        || request.confirmSameFile(original);
  }

  /** A checkpoint of release 0.2.0 has no inode, and a retry may have downloaded its file again. */
  static boolean isMoved(Request request, Load original, @Nullable Load previous) {
    LoadState state = original.getState();
    boolean needsInode =
        previous != null || (!state.inodes().isEmpty() && request.isFinishedBy(original));
    return original.hasSameContent
        && (state.inodes().containsKey(request.file.inode())
            || (!needsInode
                && state.paths().keySet().stream()
                    .map(Path::of)
                    .noneMatch(request.file::hasCopyAt)));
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
              .formatted(request.file.givenPath(), latest.getState().paths().keySet()));
    }
  }

  private Checkpoint beginLoad(Request request, @Nullable Load previous, String idPath) {
    Map<String, Long> paths = new TreeMap<>();
    Map<String, Long> inodes = Map.of();
    Load replaced =
        findLatest(load -> load.hasSameContent && load.checkpoint.path().equals(idPath));
    if (replaced != null) {
      paths.putAll(replaced.getState().paths());
      inodes = replaced.getState().inodes();
      if (!request.needsIds) {
        paths
            .keySet()
            .removeIf(path -> !replaced.equals(findLatest(load -> load.hasAnyPath(Set.of(path)))));
      }
    }
    // Loading an archived version again does not make it the file's latest.
    long sequence =
        request.needsIds
                && previous != null
                && previous.hasSameContent
                && !previous.equals(findLatest(previous::sharesIds))
            ? previous.getState().sequence()
            : nextSequence;
    long legacyRowCount = previous == null ? 0 : previous.getState().legacyRowCount();
    return Checkpoint.createInitial(
        idPath,
        request.options,
        new LoadState(
                sequence,
                paths,
                inodes,
                ColumnTypes.NONE,
                previous != null,
                true,
                true,
                legacyRowCount)
            .addFile(request.file, nextSequence));
  }
}
