package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The part of a {@link Checkpoint} that batches do not change. Format version 1 lacks it.
 *
 * @param sequence orders the loads into one index; negative if the load began with format version 1
 * @param paths each path under which the file was named, as given and with links resolved, and the
 *     sequence of the last command that did so
 * @param inodes the same for each {@link FileSnapshot#inode}
 * @param isRestart whether it follows another load of the file
 * @param needsRefresh true until the final refresh has succeeded
 * @param needsLegacyLookup false once {@link LegacyIdLookup} has run for this load
 * @param legacyRowCount the rows that release 0.2.0 has loaded, until that lookup has checked them
 */
record LoadState(
    long sequence,
    Map<String, Long> paths,
    Map<String, Long> inodes,
    ColumnTypes columnTypes,
    boolean isRestart,
    boolean needsRefresh,
    boolean needsLegacyLookup,
    long legacyRowCount) {
  LoadState addFile(FileSnapshot file, long commandSequence) {
    Map<String, Long> allPaths = new TreeMap<>(paths);
    file.getPaths().forEach(path -> allPaths.put(path, commandSequence));
    Map<String, Long> allInodes = new TreeMap<>(inodes);
    allInodes.put(file.inode(), commandSequence);
    // A path that is replaced before each command would otherwise add an inode each time.
    allInodes.values().retainAll(Set.copyOf(allPaths.values()));
    return new LoadState(
        sequence,
        allPaths,
        allInodes,
        columnTypes,
        isRestart,
        needsRefresh,
        needsLegacyLookup,
        legacyRowCount);
  }

  /** Returns the state of a checkpoint of format version 1. */
  static LoadState createLegacy(long sequence, String path, long loadedRowCount) {
    return new LoadState(
        sequence,
        Map.of(path, sequence),
        Map.of(),
        ColumnTypes.NONE,
        false,
        false,
        true,
        loadedRowCount);
  }

  LoadState beginWriting(ColumnTypes types) {
    return new LoadState(sequence, paths, inodes, types, isRestart, true, false, 0);
  }

  LoadState finishRefresh() {
    return new LoadState(
        sequence, paths, inodes, columnTypes, isRestart, false, needsLegacyLookup, legacyRowCount);
  }
}
