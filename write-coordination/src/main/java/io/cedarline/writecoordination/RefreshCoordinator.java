package io.cedarline.writecoordination;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.ShardResult;
import io.cedarline.metadata.routing.ShardRouter;
import io.cedarline.metadata.routing.ShardRpc;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.replication.ReadIndexAge;
import io.cedarline.replication.ReplicationHost;
import io.cedarline.shard.LocalShards;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.ShardView;
import io.cedarline.shard.command.ShardCommand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes acknowledged writes searchable. Each leader logs a refresh and names its members; each
 * member then confirms, once no coordinator caches its older results, or is waited out until the
 * lease of its last ReadIndex has expired. Thread-safe.
 */
public final class RefreshCoordinator {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  /** Asks one node to cover, in its views of a shard's range, everything that is committed. */
  record Confirmation(ShardId shardId, int generation, boolean immediate) {}

  /**
   * A leader's members, and whether another may have left within {@code longestLease}. That bound
   * comes from the shard's log, because the coordinator's settings may be older or newer.
   */
  record Members(Duration longestLease, boolean mayHaveChanged, List<ReadIndexAge> ages) {}

  private static final ShardRpc<RefreshPolicy, Members> BEGIN =
      new ShardRpc<>(
          "refresh.begin",
          Lane.WRITE,
          Codec.ofJson(RefreshPolicy.class),
          new Codec<>(
              (members, output) ->
                  output
                      .writeVarLong(members.longestLease.toNanos())
                      .writeBoolean(members.mayHaveChanged)
                      .writeList(members.ages, ReadIndexAge::write),
              input ->
                  new Members(
                      Duration.ofNanos(input.readVarLong()),
                      input.readBoolean(),
                      input.readList(ReadIndexAge::read))));

  private static final Rpc<Confirmation, Empty> CONFIRM =
      new Rpc<>("refresh.confirm", Lane.WRITE, Codec.ofJson(Confirmation.class), Empty.CODEC);

  private final Clock clock;
  private final EventLoop timers;
  private final Transport transport;
  private final ShardRouter router;
  private final ReplicationHost replication;
  private final LocalShards localShards;
  private final MetadataClient metadata;
  private final Function<UUID, CompletableFuture<?>> cacheRevoker;

  public RefreshCoordinator(
      Clock clock,
      EventLoop timers,
      Transport transport,
      ShardRouter router,
      ReplicationHost replication,
      LocalShards localShards,
      MetadataClient metadata,
      Function<UUID, CompletableFuture<?>> cacheRevoker) {
    this.cacheRevoker = cacheRevoker;
    this.metadata = metadata;
    this.clock = clock;
    this.timers = timers;
    this.transport = transport;
    this.router = router;
    this.replication = replication;
    this.localShards = localShards;
    router.register(BEGIN, this::beginOnLeader);
    transport.register(CONFIRM, (_, confirmation) -> confirmLocally(confirmation));
  }

  /**
   * Refreshes all of {@code index} now. Completes with the number of replicas that confirmed, which
   * is 0 for a shard whose replicas all lag too far to serve.
   */
  public CompletableFuture<Integer> refresh(IndexMetadata index, Deadline deadline) {
    return refresh(index, HashRange.ALL, RefreshPolicy.IMMEDIATE, false, deadline);
  }

  /** Completes with the number of replicas that confirmed, which is at least 1 for each shard. */
  CompletableFuture<Integer> makeSearchable(
      IndexMetadata index, HashRange range, RefreshPolicy policy, Deadline deadline) {
    return refresh(index, range, policy, true, deadline);
  }

  private CompletableFuture<Integer> refresh(
      IndexMetadata index,
      HashRange range,
      RefreshPolicy policy,
      boolean requiresConfirmation,
      Deadline deadline) {
    CompletableFuture<Integer> refresh =
        router
            .callLeaders(index.uuid(), range, BEGIN, _ -> policy, deadline.getRemaining())
            .thenCompose(
                shards -> confirmMembers(index, shards, policy, requiresConfirmation, deadline));
    // A replica that misses its periodic refresh can only be waited out after a logged one.
    return policy == RefreshPolicy.WAIT_FOR
        ? refresh.exceptionallyCompose(
            _ -> refresh(index, range, RefreshPolicy.IMMEDIATE, requiresConfirmation, deadline))
        : refresh;
  }

  private CompletableFuture<Integer> confirmMembers(
      IndexMetadata index,
      List<ShardResult<Members>> shards,
      RefreshPolicy policy,
      boolean requiresConfirmation,
      Deadline deadline) {

    boolean immediate = policy == RefreshPolicy.IMMEDIATE;
    List<CompletableFuture<Integer>> confirmedCounts = new ArrayList<>();
    CompletableFuture<ClusterState> latestState =
        shards.stream().anyMatch(shard -> shard.value().mayHaveChanged)
            ? metadata.readLatestState(deadline.getRemaining())
            : completedFuture(metadata.getState());
    for (ShardResult<Members> shard : shards) {
      Confirmation request =
          new Confirmation(shard.shardId(), index.definition().generation(), immediate);
      List<CompletableFuture<Boolean>> confirmations = new ArrayList<>();
      Duration staleness = shard.value().longestLease;
      Map<NodeId, Duration> leases = new TreeMap<>();
      shard
          .value()
          .ages
          .forEach(member -> leases.put(member.node(), staleness.minus(member.age())));
      List<NodeId> memberNodes = List.copyOf(leases.keySet());
      if (shard.value().mayHaveChanged) {
        // A removed replica is not told, and serves its view until its lease ends.
        metadata.getState().nodes().keySet().forEach(node -> leases.putIfAbsent(node, staleness));
        confirmations.add(
            confirmUnknownNodes(leases.keySet(), latestState, request, staleness, deadline));
      }
      for (Map.Entry<NodeId, Duration> lease : leases.entrySet()) {
        NodeId node = lease.getKey();
        if (!immediate && !lease.getValue().isPositive()) {
          return failedFuture(
              createUnconfirmedError(
                  shard.shardId(), "the lease of node [" + node + "] has expired"));
        }
        // A lease counts from its ReadIndex, and any later ReadIndex covers the logged refresh.
        Deadline lapse = Deadline.after(clock, immediate ? lease.getValue() : staleness);
        confirmations.add(
            confirmNode(node, request, lapse, deadline)
                .thenApply(confirmed -> confirmed && memberNodes.contains(node)));
      }
      confirmedCounts.add(
          Futures.collectAll(confirmations)
              .thenApply(results -> Collections.frequency(results, true))
              .thenCompose(
                  count ->
                      count == 0 && requiresConfirmation
                          ? confirmAnyMember(memberNodes, request, deadline).thenApply(_ -> 1)
                          : completedFuture(count)));
    }
    return Futures.collectAll(confirmedCounts)
        .thenApply(counts -> counts.stream().mapToInt(Integer::intValue).sum());
  }

  /** Waits past the leases for the first of {@code memberNodes} that can serve the refresh. */
  private CompletableFuture<Void> confirmAnyMember(
      List<NodeId> memberNodes, Confirmation request, Deadline deadline) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    EventLoop.Timer timer =
        timers.schedule(
            deadline.getRemaining(),
            () ->
                result.completeExceptionally(
                    new CedarlineException(
                        ErrorType.OUTCOME_UNKNOWN,
                        "no replica of shard [%s] confirmed the refresh before its timeout"
                            .formatted(request.shardId))));
    memberNodes.forEach(node -> requestConfirmation(node, request, deadline, result));
    return result.whenComplete((_, _) -> timer.cancel());
  }

  /** Repeats {@code request} until {@code node} confirms it, or {@code result} is done. */
  private void requestConfirmation(
      NodeId node, Confirmation request, Deadline deadline, CompletableFuture<Void> result) {
    if (result.isDone() || deadline.hasPassed()) {
      return;
    }
    transport
        .request(node, CONFIRM, request, deadline.getRemaining())
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                result.complete(null);
              } else {
                timers.schedule(
                    RETRY_DELAY, () -> requestConfirmation(node, request, deadline, result));
              }
            });
  }

  /**
   * Covers the nodes that joined after this node's cluster state, or else waits out their leases.
   * Completes with false, because none of them is a member.
   */
  private CompletableFuture<Boolean> confirmUnknownNodes(
      Set<NodeId> knownNodes,
      CompletableFuture<ClusterState> latestState,
      Confirmation request,
      Duration lease,
      Deadline deadline) {
    Deadline lapse = Deadline.after(clock, lease);
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    latestState.thenAccept(
        state ->
            Futures.forward(
                Futures.collectAll(
                        state.nodes().keySet().stream()
                            .filter(node -> !knownNodes.contains(node))
                            .map(node -> confirmNode(node, request, lapse, deadline))
                            .toList())
                    .thenApply(_ -> false),
                result));
    Duration delay = deadline.limit(lease);
    EventLoop.Timer timer =
        timers.schedule(
            delay,
            () -> {
              if (delay.equals(lease)) {
                result.complete(false);
              } else {
                result.completeExceptionally(
                    new CedarlineException(
                        ErrorType.OUTCOME_UNKNOWN,
                        "the metadata leader did not list the nodes before the timeout of the"
                            + " refresh"));
              }
            });
    return result.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<Boolean> confirmNode(
      NodeId node, Confirmation request, Deadline lapse, Deadline deadline) {
    if (lapse.hasPassed()) {
      return completedFuture(false);
    }
    if (deadline.hasPassed()) {
      return failedFuture(
          new CedarlineException(
              ErrorType.OUTCOME_UNKNOWN,
              "node [" + node + "] did not confirm the refresh before its timeout"));
    }
    CompletableFuture<Boolean> attempt =
        transport
            .request(node, CONFIRM, request, deadline.limit(lapse.getRemaining()))
            .thenApply(_ -> true);
    if (!request.immediate) {
      return attempt;
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    attempt.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            result.complete(true);
          } else {
            timers.schedule(
                RETRY_DELAY,
                () -> Futures.forward(confirmNode(node, request, lapse, deadline), result));
          }
        });
    return result;
  }

  private CompletableFuture<Members> beginOnLeader(ShardReplica replica, RefreshPolicy policy) {
    CompletableFuture<Void> begun =
        policy == RefreshPolicy.IMMEDIATE
            ? replica.execute(new ShardCommand.Refresh())
            : replica.awaitCommittedState();
    ShardId shardId = replica.getShardId();
    return begun
        .thenCompose(_ -> replication.measureReadIndexAges(shardId))
        .thenApply(
            ages -> {
              Duration lease = replica.getLongestLease();
              return new Members(lease, replication.mayHaveChangedMembership(shardId, lease), ages);
            });
  }

  private CompletableFuture<Empty> confirmLocally(Confirmation request) {
    ShardId shardId = request.shardId;
    List<ShardReplica> replicas = localShards.findReplicas(shardId.indexUuid(), shardId.range());
    long openHashCount =
        replicas.stream().mapToLong(each -> each.getShardId().range().size()).sum();
    if (openHashCount < shardId.range().size() && canServe(request)) {
      return failedFuture(createUnconfirmedError(shardId, "it is splitting"));
    }
    return Futures.collectAll(
            replicas.stream().map(replica -> replica.awaitSearchable(request.immediate)).toList())
        .thenCompose(_ -> cacheRevoker.apply(shardId.indexUuid()))
        .thenApply(_ -> Empty.INSTANCE)
        .exceptionallyCompose(
            failure ->
                failedFuture(createUnconfirmedError(shardId, Futures.unwrap(failure).toString())));
  }

  /** A parent's view outlives its replica until both children have opened. */
  private boolean canServe(Confirmation request) {
    List<ShardView> views =
        localShards.acquireViews(
            request.shardId.indexUuid(), request.generation, request.shardId.range());
    views.forEach(ShardView::close);
    return !views.isEmpty();
  }

  private static CedarlineException createUnconfirmedError(ShardId shardId, String reason) {
    return new CedarlineException(
        ErrorType.NO_QUORUM, "cannot refresh shard [" + shardId + "]: " + reason);
  }
}
