package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Checkpoint} that batches do not change. Format version 1 lacks it.
 *
 * @param sequence orders the loads into one index
 * @param paths each path under which the content was named, as given and with links resolved
 * @param columnTypes null while a load of format version 1 has not been resumed
 * @param isRestart whether it follows another load from one of the paths
 * @param needsRefresh true until the final refresh has succeeded
 */
record LoadState(
    long sequence,
    Set<String> paths,
    @Nullable ColumnTypes columnTypes,
    boolean isRestart,
    boolean needsRefresh) {
  LoadState addPaths(Set<String> otherPaths) {
    Set<String> allPaths = new TreeSet<>(paths);
    allPaths.addAll(otherPaths);
    return new LoadState(sequence, allPaths, columnTypes, isRestart, needsRefresh);
  }

  LoadState beginWriting(ColumnTypes types) {
    return new LoadState(sequence, paths, types, isRestart, true);
  }

  LoadState finishRefresh() {
    return new LoadState(sequence, paths, columnTypes, isRestart, false);
  }
}
