package io.cedarline.replication.host;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogPosition;
import io.cedarline.raft.Membership;
import io.cedarline.replication.MembershipCheck;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.StateMachineFactory;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.replication.group.Replica;
import io.cedarline.replication.group.ReplicaListener;
import io.cedarline.replication.group.ReplicationLoop;
import io.cedarline.replication.host.HostProtocol.CopyOffer;
import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.log.GroupLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, creates, splits and deletes local replicas. An operation claims a slot, stops its replica,
 * changes the disk, and then rebuilds the slots of the range from the disk, as start-up does. The
 * control loop owns all state.
 */
final class ReplicaLifecycle implements ReplicaListener {
  static final long INITIAL_REPLICA_NUMBER = 0;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLifecycle.class);
  private static final Duration CLAIM_RETRY_DELAY = Duration.ofMillis(50);
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(5);

  /**
   * Leaves time to replace the failed replica, which is possible only if its shard has a leader.
   */
  private static final Duration UNREADABLE_REOPEN_DELAY = Duration.ofSeconds(30);

  private final NodeContext context;
  private final EventLoop controlLoop;
  private final ReplicaTable table;
  private final ReplicaRegistry registry;
  private final MessageRouter router;
  private final Function<ShardId, StateMachineFactory> factories;
  private final Executor background;
  private final ReplicationLoop metadataLoop;
  private final List<ReplicationLoop> shardLoops = new ArrayList<>();

  /** See {@code ReplicationHost.listOrphans}. Any thread may use it. */
  private final Set<ShardId> orphans = new ConcurrentSkipListSet<>();

  private volatile MembershipCheck membershipCheck = (_, _) -> false;
  private boolean closed;

  ReplicaLifecycle(
      NodeContext context,
      EventLoop controlLoop,
      ReplicaTable table,
      ReplicaRegistry registry,
      MessageRouter router,
      Function<ShardId, StateMachineFactory> factories) {
    this.context = context;
    this.controlLoop = controlLoop;
    this.table = table;
    this.registry = registry;
    this.router = router;
    this.factories = factories;
    background = context.runtime().getExecutor(WorkerPool.BACKGROUND);
    metadataLoop = ReplicationLoop.createForMetadata(context);
    for (int i = 0; i < context.settings().loopCount(); i++) {
      shardLoops.add(new ReplicationLoop(context, "replication-" + i));
    }
  }

  /** Opens every group on the disk. The future completes when all state machines have opened. */
  CompletableFuture<Void> openAll(List<ShardId> recoveredOrphans) {
    orphans.addAll(recoveredOrphans);
    if (!orphans.isEmpty()) {
      LOGGER.warn(
          "the groups {} have stored data but no log, because a deletion or copy was interrupted,"
              + " or [log/] is old or damaged; the data is kept until the cluster no longer needs"
              + " it",
          orphans);
    }
    List<CompletableFuture<Void>> openings = new ArrayList<>();
    for (GroupLog log : context.logStore().getGroups().values()) {
      ReplicaSlot slot = createSlot(log, selectLoop(log.getShardId()));
      table.addSlot(slot);
      openings.add(startReplica(slot, CompletableFuture.completedFuture(null)));
    }
    createVacantSlots(_ -> true).forEach(table::addSlot);
    return Futures.collectAll(openings).thenAccept(_ -> {});
  }

  private ReplicationLoop selectLoop(ShardId shardId) {
    if (shardId.equals(ShardId.METADATA)) {
      return metadataLoop;
    }
    shardLoops.addLast(shardLoops.removeFirst());
    return shardLoops.getLast();
  }

  private ReplicaSlot createSlot(GroupLog log, ReplicationLoop loop) {
    if (log.isCorrupt() || hasOrphan(log.getShardId())) {
      LOGGER.error(
          "the log of replica {} of [{}] {}",
          log.getReplicaId(),
          log.getShardId(),
          log.isCorrupt() ? "is corrupt" : "predates a split of its store");
      return ReplicaSlot.ofInactive(log.getShardId(), log.getReplicaId(), ReplicaState.FAILED);
    }
    return ReplicaSlot.ofReplica(new Replica(context, loop, log, this));
  }

  private List<ReplicaSlot> createVacantSlots(Predicate<ShardId> filter) {
    return registry.getVacancies().stream()
        .filter(vacancy -> filter.test(vacancy.shardId()))
        .filter(
            vacancy ->
                context.logStore().getGroups().keySet().stream()
                    .noneMatch(vacancy.shardId()::overlaps))
        .map(
            vacancy ->
                ReplicaSlot.ofInactive(
                    vacancy.shardId(), vacancy.replicaId(), ReplicaState.COPYING))
        .toList();
  }

  private CompletableFuture<Void> startReplica(
      ReplicaSlot slot, CompletableFuture<Void> precondition) {
    return slot.replica == null
        ? precondition
        : slot.replica.start(factories.apply(slot.shardId), precondition);
  }

  /** Claims {@code slot}, stops its replica, runs {@code operation} on the loop, and reloads. */
  CompletableFuture<Void> runOperation(ReplicaSlot slot, Supplier<CompletableFuture<?>> operation) {
    if (slot.claimed) {
      throw new CedarlineException(
          ErrorType.REJECTED, "another operation on [" + slot.shardId + "] is running");
    }
    slot.claimed = true;
    return slot.stopReplica()
        .thenComposeAsync(_ -> operation.get().thenAccept(_ -> {}), controlLoop)
        .whenCompleteAsync((_, _) -> reloadRange(slot), controlLoop);
  }

  private void reloadRange(ReplicaSlot oldSlot) {
    List<ReplicaSlot> slots = new ArrayList<>(createVacantSlots(oldSlot.shardId::overlaps));
    for (GroupLog log : context.logStore().getGroups().values()) {
      if (log.getShardId().overlaps(oldSlot.shardId)) {
        // A failed deletion may have removed the state, so the replica only waits for the next one.
        slots.add(
            registry.isIndexDeleted(log.getShardId().indexUuid())
                ? ReplicaSlot.ofInactive(log.getShardId(), log.getReplicaId(), ReplicaState.OPENING)
                : createSlot(log, selectLoop(log.getShardId())));
      }
    }
    replaceSlot(oldSlot, slots, CompletableFuture.completedFuture(null));
  }

  private void replaceSlot(
      ReplicaSlot oldSlot, List<ReplicaSlot> slots, CompletableFuture<Void> precondition) {
    table.replaceSlot(oldSlot, slots);
    slots.forEach(slot -> startReplica(slot, precondition));
    oldSlot
        .getDeferredMessages()
        .forEach(message -> router.routeMessages(message.sender(), List.of(message.envelope())));
  }

  /** Returns whether a new member may own {@code shardId}. */
  boolean isAvailable(ShardId shardId) {
    return !closed && !table.hasOverlap(shardId) && !registry.isIndexDeleted(shardId.indexUuid());
  }

  boolean canCreateMember(ShardId shardId, ReplicaId replicaId) {
    return isAvailable(shardId)
        && !(replicaId.number() == INITIAL_REPLICA_NUMBER
            && registry.wasInitialMemberDeleted(shardId));
  }

  ReplicaId getInitialReplicaId() {
    return new ReplicaId(context.transport().getLocalNode(), INITIAL_REPLICA_NUMBER);
  }

  /** Creates a member without a log or a vote, as a vacancy that accepts any copy. */
  CompletableFuture<Void> createVacantMember(
      ShardId shardId, ReplicaId replicaId, boolean suspect) {
    if (!canCreateMember(shardId, replicaId)) {
      return CompletableFuture.completedFuture(null);
    }
    Vacancy vacancy =
        new Vacancy(shardId, replicaId, HardState.INITIAL.withSuspect(suspect), LogPosition.START);
    ReplicaSlot slot = ReplicaSlot.ofInactive(shardId, replicaId, ReplicaState.COPYING);
    table.addSlot(slot);
    return runOperation(slot, () -> registry.replaceVacancies(shardId, List.of(vacancy)));
  }

  CompletableFuture<Void> createInitialMember(
      ShardId shardId, List<NodeId> voters, boolean suspect) {
    NodeId localNode = context.transport().getLocalNode();
    if (!voters.contains(localNode)) {
      throw new IllegalArgumentException("voters " + voters + " lack the local node " + localNode);
    }
    ReplicaId replicaId = getInitialReplicaId();
    if (!canCreateMember(shardId, replicaId) || hasOrphan(shardId)) {
      return CompletableFuture.completedFuture(null);
    }
    Membership membership =
        Membership.ofVoters(
            voters.stream().map(node -> new ReplicaId(node, INITIAL_REPLICA_NUMBER)).toList());
    HardState hardState = HardState.INITIAL.withSuspect(suspect);
    ReplicaSlot slot = ReplicaSlot.ofInactive(shardId, replicaId, ReplicaState.OPENING);
    table.addSlot(slot);
    return runOperation(
            slot, () -> context.logStore().createGroup(shardId, replicaId, hardState, membership))
        .thenRun(
            () -> {
              Replica replica = table.getReplica(shardId);
              if (replica != null && voters.getFirst().equals(localNode)) {
                replica.getHandle().campaign();
              }
            });
  }

  /**
   * The log and its vote must stay until the record is durable. If the disk has no room for it, the
   * state of a deleted index, which nobody needs any more, provides the room.
   */
  private CompletableFuture<Void> recordDeletion(ReplicaSlot slot) {
    return registry
        .recordReplicaDeletion(slot.shardId, slot.replicaId)
        .exceptionallyComposeAsync(
            failure ->
                Futures.unwrap(failure) instanceof DiskFullException
                        && registry.isIndexDeleted(slot.shardId.indexUuid())
                    ? CompletableFuture.runAsync(
                            () -> factories.apply(slot.shardId).delete(slot.shardId), background)
                        .thenComposeAsync(
                            _ -> registry.recordReplicaDeletion(slot.shardId, slot.replicaId),
                            controlLoop)
                    : CompletableFuture.failedFuture(failure),
            controlLoop);
  }

  CompletableFuture<Void> deleteSlot(ReplicaSlot slot) {
    if (slot.deletion == null) {
      slot.deletion =
          runOperation(slot, () -> recordDeletion(slot).thenCompose(_ -> deleteData(slot.shardId)))
              .thenRun(
                  () -> LOGGER.info("deleted replica {} of [{}]", slot.replicaId, slot.shardId));
    }
    return slot.deletion;
  }

  /** Any thread. The log goes first, because a crash must not leave it without its state. */
  CompletableFuture<Void> deleteData(ShardId shardId) {
    return context
        .logStore()
        .deleteGroup(shardId)
        .thenRunAsync(() -> factories.apply(shardId).delete(shardId), background)
        .thenRun(() -> orphans.removeIf(shardId::overlaps));
  }

  /** Any thread. */
  List<ShardId> listOrphans() {
    return List.copyOf(orphans);
  }

  private boolean hasOrphan(ShardId range) {
    return orphans.stream().anyMatch(range::overlaps);
  }

  CompletableFuture<Void> deleteOrphan(ShardId shardId) {
    if (closed || !orphans.contains(shardId) || table.hasOverlap(shardId)) {
      return CompletableFuture.completedFuture(null);
    }
    ReplicaSlot slot = ReplicaSlot.ofInactive(shardId, getInitialReplicaId(), ReplicaState.OPENING);
    table.addSlot(slot);
    return runOperation(slot, () -> deleteData(shardId))
        .thenRun(() -> LOGGER.info("deleted the data of [{}], which had no log", shardId));
  }

  CompletableFuture<Void> deleteIndex(UUID indexUuid) {
    CompletableFuture<Void> recorded = registry.recordIndexDeletion(indexUuid);
    // The deletion of each slot saves the registry again.
    return recorded
        .exceptionally(_ -> null)
        .thenComposeAsync(
            _ -> processSlots(shardId -> shardId.indexUuid().equals(indexUuid), this::deleteSlot),
            controlLoop)
        .thenCompose(_ -> recorded);
  }

  CompletableFuture<Void> close() {
    closed = true;
    return processSlots(
        _ -> true,
        slot -> {
          slot.claimed = true;
          return slot.stopReplica()
              .thenRunAsync(() -> table.replaceSlot(slot, List.of()), controlLoop);
        });
  }

  /** Applies {@code remover} to each matching slot once it is unclaimed, until none is left. */
  private CompletableFuture<Void> processSlots(
      Predicate<ShardId> filter, Function<ReplicaSlot, CompletableFuture<Void>> remover) {
    List<CompletableFuture<Void>> steps =
        table.getSlots().stream()
            .filter(slot -> filter.test(slot.shardId))
            .map(
                slot ->
                    slot.claimed
                        ? Futures.delay(controlLoop, CLAIM_RETRY_DELAY)
                        : remover.apply(slot))
            .toList();
    if (steps.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.collectAll(steps)
        .thenComposeAsync(_ -> processSlots(filter, remover), controlLoop);
  }

  @Override
  public void onSplit(
      Replica parent, long splitIndex, HardState childHardState, boolean wasLeader) {
    controlLoop.execute(
        () ->
            findUnclaimedSlot(parent)
                .ifPresent(slot -> forkSlot(slot, parent, splitIndex, childHardState, wasLeader)));
  }

  /** The children hold their elections while the parent's state machine is still closing. */
  private void forkSlot(
      ReplicaSlot slot,
      Replica parent,
      long splitIndex,
      HardState childHardState,
      boolean wasLeader) {
    slot.claimed = true;
    context
        .logStore()
        .forkGroup(slot.shardId, splitIndex, childHardState)
        .thenAcceptAsync(
            logs -> {
              List<ReplicaSlot> children =
                  logs.stream().map(log -> createSlot(log, parent.getReplicationLoop())).toList();
              replaceSlot(slot, children, parent.stop());
              if (wasLeader) {
                children.forEach(
                    child -> table.requireReplica(child.shardId).getHandle().campaign());
              }
            },
            controlLoop)
        .exceptionally(
            failure -> {
              context.runtime().reportFatalError("could not split [" + slot.shardId + "]", failure);
              return null;
            });
  }

  @Override
  public void onDiskFull(Replica replica) {
    scheduleReopening(replica, REOPEN_DELAY);
  }

  @Override
  public void onUnreadableData(Replica replica) {
    scheduleReopening(replica, UNREADABLE_REOPEN_DELAY);
  }

  private void scheduleReopening(Replica replica, Duration delay) {
    controlLoop.schedule(
        delay,
        () ->
            findUnclaimedSlot(replica)
                .ifPresent(
                    slot -> runOperation(slot, () -> CompletableFuture.completedFuture(null))));
  }

  /** An operation that has claimed the slot deletes the replica, or reopens it by itself. */
  private Optional<ReplicaSlot> findUnclaimedSlot(Replica replica) {
    return Optional.ofNullable(table.getSlot(replica.getShardId()))
        .filter(slot -> replica.equals(slot.replica) && !slot.claimed);
  }

  @Override
  public void onStatusChange() {
    table.notifyListeners();
  }

  @Override
  public void offerCopy(Replica leader, ReplicaId follower) {
    CopyOffer offer =
        new CopyOffer(leader.getShardId(), follower, leader.getGroup().getFirstIndex() - 1);
    context.transport().send(follower.node(), HostProtocol.OFFER_COPY, offer);
  }

  /** Any thread. */
  void setMembershipCheck(MembershipCheck check) {
    membershipCheck = check;
  }

  @Override
  public boolean mayHaveOtherVoters(ShardId shardId, long lastIndex) {
    return membershipCheck.mayHaveOtherVoters(shardId, lastIndex);
  }

  @Override
  public long getUsableDiskBytes(NodeId node) {
    return router.getUsableDiskBytes(node);
  }
}
