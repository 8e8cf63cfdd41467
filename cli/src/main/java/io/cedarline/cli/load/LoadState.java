package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import java.util.Set;
import java.util.TreeSet;

/**
 * The part of a {@link Checkpoint} that batches do not change. Format version 1 lacks it.
 *
 * @param sequence orders the loads into one index; negative if the load began with format version 1
 * @param paths each path under which the file was named, as given and with links resolved
 * @param isRestart whether it follows another load of the file
 * @param needsRefresh true until the final refresh has succeeded
 * @param needsLegacyLookup false once {@link LegacyIdLookup} has found nothing for this load
 * @param legacyRowCount the rows that release 0.2.0 has loaded, until that lookup has checked them
 */
record LoadState(
    long sequence,
    Set<String> paths,
    ColumnTypes columnTypes,
    boolean isRestart,
    boolean needsRefresh,
    boolean needsLegacyLookup,
    long legacyRowCount) {
  LoadState addPaths(Set<String> otherPaths) {
    Set<String> allPaths = new TreeSet<>(paths);
    allPaths.addAll(otherPaths);
    return new LoadState(
        sequence,
        allPaths,
        columnTypes,
        isRestart,
        needsRefresh,
        needsLegacyLookup,
        legacyRowCount);
  }

  LoadState withSequence(long newSequence) {
    return new LoadState(
        newSequence,
        paths,
        columnTypes,
        isRestart,
        needsRefresh,
        needsLegacyLookup,
        legacyRowCount);
  }

  LoadState beginWriting(ColumnTypes types, boolean hasLegacyIds) {
    return new LoadState(sequence, paths, types, isRestart, true, hasLegacyIds, 0);
  }

  LoadState finishRefresh() {
    return new LoadState(
        sequence, paths, columnTypes, isRestart, false, needsLegacyLookup, legacyRowCount);
  }
}
