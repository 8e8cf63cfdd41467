package io.cedarline.replication.group;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Futures;
import io.cedarline.raft.LogPosition;
import io.cedarline.raft.Membership;
import io.cedarline.raft.RaftNode;
import io.cedarline.replication.StateMachine;
import io.cedarline.replication.copy.CopyManifest;
import io.cedarline.replication.copy.ReplicaExport;
import io.cedarline.storage.log.GroupLog;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;

/**
 * Exports a replica's state, and then its log up to the commit index. Its steps run on the loop.
 */
record ReplicaExporter(Replica replica, RaftNode raft, GroupLog log, LogRetention retention) {

  /**
   * After a restart, the commit index can be below {@code committed}, and it does not rise without
   * a leader. The election may in turn be waiting for the target of this copy.
   *
   * @param includesWholeLog whether to export the durable entries above the commit index too. One
   *     of two voters must get them, because they may have been committed with its lost disk.
   */
  CompletableFuture<ReplicaExport> exportReplica(
      StateMachine stateMachine, LogPosition committed, boolean includesWholeLog, Path directory) {
    if (!raft.commitIfPresent(committed)) {
      throw new CedarlineException(
          ErrorType.REJECTED, "the replica of [" + log.getShardId() + "] lacks " + committed);
    }
    CompletableFuture<Long> stateExport =
        stateMachine.exportCopy(directory.resolve(CopyManifest.STATE_DIRECTORY));
    long baseIndex = log.getFirstIndex() - 1;
    retention.addHold(baseIndex);
    return stateExport
        .thenComposeAsync(
            _ -> exportLog(includesWholeLog, directory.resolve(CopyManifest.LOG_DIRECTORY)),
            replica.getLoop())
        .whenCompleteAsync(
            (export, failure) -> {
              retention.removeHold(baseIndex);
              if (failure == null) {
                retention.addHold(export.lastPosition().index());
              } else if (Futures.unwrap(failure) instanceof CorruptDataException corruption) {
                replica.reportCorruption(corruption);
              }
            },
            replica.getLoop());
  }

  private CompletableFuture<ReplicaExport> exportLog(boolean includesWholeLog, Path directory) {
    replica.requireRunning();
    long lastIndex = raft.getApplicableIndex();
    LogPosition lastPosition = new LogPosition(log.getTerm(lastIndex), lastIndex);
    Runnable releaseLog = () -> replica.getLoop().execute(() -> retention.removeHold(lastIndex));
    return log.export(
            includesWholeLog ? raft.getDurableIndex() : findLastExportedIndex(lastIndex), directory)
        .thenApply(_ -> new ReplicaExport(lastPosition, releaseLog));
  }

  /**
   * Returns {@code commitIndex}, or the later index at which a sole voter got a second voter. With
   * a log that ends before that entry, the restored first voter would elect itself, and overwrite
   * the entries that both had committed.
   */
  private long findLastExportedIndex(long commitIndex) {
    NavigableMap<Long, Membership> memberships = log.getMemberships();
    return memberships.tailMap(memberships.floorKey(commitIndex)).entrySet().stream()
        .filter(entry -> entry.getValue().voters().size() > 1)
        .findFirst()
        .map(entry -> Math.max(commitIndex, entry.getKey()))
        .orElse(commitIndex);
  }
}
