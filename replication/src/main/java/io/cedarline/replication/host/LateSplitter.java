package io.cedarline.replication.host;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.LogPosition;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.replication.group.Replica;
import io.cedarline.replication.group.ReplicaHandle;
import io.cedarline.replication.host.HostProtocol.PrefixRequest;
import io.cedarline.replication.host.HostProtocol.PrefixResponse;
import io.cedarline.replication.host.ReplicaSlot.InboundMessage;
import io.cedarline.storage.log.GroupLog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Brings a replica past a split that it missed. A message for a descendant proves that the split is
 * committed, and its sender holds the entries up to it, so no leader is needed. The control loop
 * owns all state.
 */
final class LateSplitter {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private enum FetchResult {
    COMPLETE,
    INCOMPLETE,
    TRIMMED
  }

  private final NodeContext context;
  private final EventLoop controlLoop;
  private final ReplicaTable table;
  private final CopyInstaller installer;

  LateSplitter(
      NodeContext context, EventLoop controlLoop, ReplicaTable table, CopyInstaller installer) {
    this.context = context;
    this.controlLoop = controlLoop;
    this.table = table;
    this.installer = installer;
  }

  /** Handles a message for a descendant of {@code parent}, which is the replica of {@code slot}. */
  void handleDescendantMessage(ReplicaSlot slot, Replica parent, InboundMessage message) {
    slot.deferMessage(message);
    if (!slot.claimed
        && !slot.splitFetchStarted
        && parent.getStatus().state() != ReplicaState.FAILED) {
      slot.splitFetchStarted = true;
      fetchPrefix(slot, parent.getHandle(), message.sender(), message.envelope().shardId());
    }
  }

  private void fetchPrefix(
      ReplicaSlot slot, ReplicaHandle parent, NodeId source, ShardId descendant) {
    parent
        .getCommitIndex()
        .thenCompose(
            commitIndex ->
                context
                    .transport()
                    .request(
                        source,
                        HostProtocol.FETCH_PREFIX,
                        new PrefixRequest(slot.shardId, descendant, commitIndex),
                        FETCH_TIMEOUT))
        .thenCompose(response -> appendPrefix(parent, response))
        .whenCompleteAsync(
            (result, failure) -> {
              if (result == FetchResult.INCOMPLETE) {
                fetchPrefix(slot, parent, source, descendant);
                return;
              }
              if (result == FetchResult.TRIMMED) {
                installer.startCatchUp(source, descendant, slot.replicaId);
              }
              // After a failure, the next message for a descendant starts another attempt.
              slot.splitFetchStarted = result == FetchResult.COMPLETE;
            },
            controlLoop);
  }

  private static CompletableFuture<FetchResult> appendPrefix(
      ReplicaHandle parent, PrefixResponse response) {
    long lastIndex = response.previous().index() + response.entries().size();
    if (lastIndex > response.splitIndex()) {
      return parent
          .getCommitIndex()
          .thenApply(
              commitIndex ->
                  commitIndex >= response.splitIndex()
                      ? FetchResult.COMPLETE
                      : FetchResult.TRIMMED);
    }
    FetchResult result =
        lastIndex == response.splitIndex() ? FetchResult.COMPLETE : FetchResult.INCOMPLETE;
    return parent
        .appendCommitted(response.previous(), response.entries())
        .thenApply(isAppended -> isAppended ? result : FetchResult.TRIMMED);
  }

  /** Serves another node's request. Any thread. */
  CompletableFuture<PrefixResponse> readPrefix(PrefixRequest request) {
    return CompletableFuture.supplyAsync(
        () -> {
          Replica replica = table.requireReplica(request.descendant());
          GroupLog log = replica.getGroupLog();
          long splitIndex = log.findSplitIndex(request.ancestor()).orElseThrow();
          long requestedIndex = Math.min(request.commitIndex(), splitIndex);
          long previousIndex = Math.max(requestedIndex, log.getFirstIndex() - 1);
          List<LogEntry> entries =
              previousIndex == requestedIndex && previousIndex < splitIndex
                  ? replica
                      .getGroup()
                      .readCommittedEntries(previousIndex + 1, splitIndex, MAX_FETCH_BYTES)
                  : List.of();
          return new PrefixResponse(
              splitIndex, new LogPosition(log.getTerm(previousIndex), previousIndex), entries);
        },
        context.runtime().getExecutor(WorkerPool.READ));
  }
}
