package io.cedarline.cli.load;

import io.cedarline.metadata.state.LoadRecord;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Checkpoint} that batches do not change.
 *
 * @param sequence orders the loads into one index; negative if the load began with format version 1
 * @param paths each path under which the file was named, as given and with links resolved
 * @param isRestart whether another load of the file, or a run with another checkpoint, preceded it
 * @param alias the last alias that --index named in this load, which action lines may name too
 */
record LoadState(
    LoadRecord record,
    Kind kind,
    long sequence,
    Set<String> paths,
    boolean isRestart,
    @Nullable String alias) {
  /** Where the ids come from, and what has the record. */
  enum Kind {
    /** Every row has its own id, and the load began without a record, so a backup may lack one. */
    OWN_IDS,
    /** The index has the record, unless it has forgotten it. */
    RECORDED,
    /** Some ids are derived, but the feature level was too low for the index to take the record. */
    UNRECORDED,
    /** Begun by release 0.3.0 or earlier, which derived other ids. */
    LEGACY
  }

  LoadState addPaths(Set<String> newPaths) {
    Set<String> allPaths = new TreeSet<>(paths);
    allPaths.addAll(newPaths);
    return new LoadState(record, kind, sequence, allPaths, isRestart, alias);
  }

  LoadState withRecord(LoadRecord newRecord, Kind newKind) {
    return new LoadState(newRecord, newKind, sequence, paths, isRestart, alias);
  }

  LoadState withAlias(String newAlias) {
    return new LoadState(record, kind, sequence, paths, isRestart, newAlias);
  }
}
