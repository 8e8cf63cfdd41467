package io.cedarline.replication.host;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.transport.TransportException;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Brings a replica past a split that it missed. A message for a descendant proves that the split is
 * committed, and its sender holds the entries up to it, so no leader is needed. The control loop
 * owns all state.
 */
final class LateSplitter {
  private static final Duration FIRST_FETCH_TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;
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

  /** The latest fetch from each source, while it runs or waits. */
  private final Map<NodeId, CompletableFuture<PrefixResponse>> lastFetches = new HashMap<>();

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
    enqueueFetch(source, () -> requestPrefix(slot, parent, source, descendant))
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
              if (failure != null
                  && Futures.unwrap(failure) instanceof TransportException unanswered
                  && unanswered.isPossiblyDelivered()) {
                slot.splitFetchTimeoutCount++;
              }
              // After a failure, the next message for a descendant starts another attempt.
              slot.splitFetchStarted = result == FetchResult.COMPLETE;
            },
            controlLoop);
  }

  /**
   * Runs the fetches from one source in turn, because concurrent responses would all time out on a
   * slow link. If the source does not answer one, those that wait fail too.
   */
  private CompletableFuture<PrefixResponse> enqueueFetch(
      NodeId source, Supplier<CompletableFuture<PrefixResponse>> request) {
    CompletableFuture<PrefixResponse> previous = lastFetches.get(source);
    CompletableFuture<PrefixResponse> fetch =
        previous == null
            ? request.get()
            : previous
                .handleAsync(
                    (_, failure) ->
                        failure != null && Futures.unwrap(failure) instanceof TransportException
                            ? previous
                            : request.get(),
                    controlLoop)
                .thenCompose(Function.identity());
    lastFetches.put(source, fetch);
    fetch.whenCompleteAsync((_, _) -> lastFetches.remove(source, fetch), controlLoop);
    return fetch;
  }

  private CompletableFuture<PrefixResponse> requestPrefix(
      ReplicaSlot slot, ReplicaHandle parent, NodeId source, ShardId descendant) {
    Duration timeout =
        FIRST_FETCH_TIMEOUT.multipliedBy(
            1L << Math.min(slot.splitFetchTimeoutCount, MAX_TIMEOUT_DOUBLING_COUNT));
    return parent
        .getCommitIndex()
        .thenApply(commitIndex -> new PrefixRequest(slot.shardId, descendant, commitIndex))
        .thenCompose(
            request ->
                context.transport().request(source, HostProtocol.FETCH_PREFIX, request, timeout));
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
