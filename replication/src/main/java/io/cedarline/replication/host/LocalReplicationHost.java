package io.cedarline.replication.host;

import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.transport.Transport;
import io.cedarline.raft.Membership;
import io.cedarline.replication.DiskIncarnation;
import io.cedarline.replication.MembershipCheck;
import io.cedarline.replication.NotLeaderException;
import io.cedarline.replication.ReadIndexAge;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.ReplicationHost;
import io.cedarline.replication.ReplicationSettings;
import io.cedarline.replication.StateMachineFactory;
import io.cedarline.replication.copy.CopyClient;
import io.cedarline.replication.copy.CopyServer;
import io.cedarline.replication.group.MessageBatch;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.replication.group.Replica;
import io.cedarline.replication.host.HostProtocol.CopyOffer;
import io.cedarline.replication.host.ReplicaSlot.InboundMessage;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.log.DiskStatus;
import io.cedarline.storage.log.LogStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replication host of a node. It passes each call to its control loop. */
public final class LocalReplicationHost implements ReplicationHost {
  private record Factories(StateMachineFactory metadata, StateMachineFactory shards) {}

  private final NodeContext context;
  private final Path directory;
  private final DiskIncarnation incarnation;
  private final EventLoop controlLoop;
  private final ReplicaTable table = new ReplicaTable();
  private final ReplicaRegistry registry;
  private final MessageRouter router;
  private final ReplicaLifecycle lifecycle;
  private final CopyServer copyServer;
  private final CopyClient copyClient;
  private final CopyInstaller installer;
  private final LateSplitter lateSplitter;
  private final LostVoterRestorer restorer;

  /** Completes once every group on the disk has a slot. */
  private final CompletableFuture<Void> recovered = new CompletableFuture<>();

  private volatile @Nullable Factories factories;

  /** Whether the operator has vouched for the disk in this run. The control loop owns it. */
  private boolean diskTrusted;

  /** {@code directory} must be on the file system of the log and the state, for hard links. */
  public LocalReplicationHost(
      NodeRuntime runtime,
      Transport transport,
      Disk disk,
      LogStore logStore,
      Path directory,
      ReplicationSettings settings) {
    this.directory = directory;
    context = new NodeContext(runtime, transport, disk, logStore, settings);
    RandomGenerator random = runtime.createRandom();
    incarnation =
        new DiskIncarnation(
            logStore.getDiskId(),
            logStore.getContinuityId(),
            new UUID(random.nextLong(), random.nextLong()));
    controlLoop = runtime.createEventLoop("replication-control");
    registry = new ReplicaRegistry(context, directory.resolve("registry"));
    router = new MessageRouter(table, controlLoop, this::handleUnroutedMessage);
    lifecycle =
        new ReplicaLifecycle(context, controlLoop, table, registry, router, this::getFactory);
    copyServer =
        new CopyServer(
            context,
            controlLoop,
            directory.resolve("outgoing"),
            (shardId, target, committed, exportDirectory) ->
                table
                    .requireReplica(shardId)
                    .getHandle()
                    .exportReplica(target, committed, exportDirectory));
    copyClient = new CopyClient(context, controlLoop, directory.resolve("incoming"));
    installer =
        new CopyInstaller(
            context, controlLoop, table, registry, lifecycle, copyClient, this::getFactory);
    lateSplitter = new LateSplitter(context, controlLoop, table, installer);
    restorer = new LostVoterRestorer(context, controlLoop, table, lifecycle, installer);
  }

  private StateMachineFactory getFactory(ShardId shardId) {
    Factories current = Objects.requireNonNull(factories);
    return shardId.equals(ShardId.METADATA) ? current.metadata() : current.shards();
  }

  @Override
  public CompletableFuture<Void> start(
      StateMachineFactory metadataFactory, StateMachineFactory shardFactory) {
    factories = new Factories(metadataFactory, shardFactory);
    return CompletableFuture.supplyAsync(
            () -> recoverFiles(metadataFactory, shardFactory),
            context.runtime().getExecutor(WorkerPool.BACKGROUND))
        .thenCompose(Function.identity())
        .thenComposeAsync(
            orphans -> {
              CompletableFuture<Void> opened = lifecycle.openAll(orphans);
              registerHandlers();
              recovered.complete(null);
              return opened;
            },
            controlLoop)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                recovered.completeExceptionally(failure);
              }
            });
  }

  /** Yields the groups that have state, but no log. */
  private CompletableFuture<List<ShardId>> recoverFiles(
      StateMachineFactory metadataFactory, StateMachineFactory shardFactory) {
    context.disk().createDirectories(directory);
    registry.load();
    copyServer.start();
    copyClient.start();
    List<ShardId> shardIds = new ArrayList<>(context.logStore().getGroups().keySet());
    List<ShardId> metadataOrphans =
        metadataFactory.recover(
            shardIds.remove(ShardId.METADATA) ? List.of(ShardId.METADATA) : List.of());
    Supplier<List<ShardId>> recoverShards =
        () ->
            Stream.concat(
                    metadataOrphans.stream(), shardFactory.recover(List.copyOf(shardIds)).stream())
                .toList();
    try {
      return CompletableFuture.completedFuture(recoverShards.get());
    } catch (DiskFullException _) {
      // An interrupted deletion can need more than the free space at which the reserve is released.
      return context
          .logStore()
          .releaseReserve()
          .thenApplyAsync(
              _ -> recoverShards.get(), context.runtime().getExecutor(WorkerPool.BACKGROUND));
    }
  }

  private void registerHandlers() {
    context.transport().register(MessageBatch.RPC, router::receiveBatch);
    context
        .transport()
        .register(HostProtocol.FETCH_PREFIX, (_, request) -> lateSplitter.readPrefix(request));
    context.registerOnLoop(
        HostProtocol.CONFIRM_SOLE_PEER,
        controlLoop,
        (_, request) -> restorer.confirmSolePeer(request));
    context.registerOnLoop(
        HostProtocol.FIND_OWNER, controlLoop, (_, shardId) -> restorer.findOwner(shardId));
    context.registerOnLoop(HostProtocol.OFFER_COPY, controlLoop, this::handleCopyOffer);
    context.registerOnLoop(
        HostProtocol.JOIN,
        controlLoop,
        (sender, shardId) -> table.requireReplica(shardId).getHandle().addMember(sender, false));
    context.registerOnLoop(
        HostProtocol.JOIN_AS_SEARCH_REPLICA,
        controlLoop,
        (sender, shardId) -> table.requireReplica(shardId).getHandle().addMember(sender, true));
  }

  private CompletableFuture<Empty> handleCopyOffer(NodeId sender, CopyOffer offer) {
    ReplicaStatus status = table.requireReplica(offer.shardId()).getStatus();
    if (status.replicaId().equals(offer.follower())
        && status.state() == ReplicaState.FOLLOWER
        && status.commitIndex() < offer.trimmedIndex()) {
      installer.startCatchUp(sender, offer.shardId(), offer.follower());
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private void handleUnroutedMessage(InboundMessage message) {
    ShardId shardId = message.envelope().shardId();
    ReplicaSlot slot = table.findOwner(shardId);
    if (slot == null || slot.replicaId.number() != message.envelope().targetNumber()) {
      return;
    }
    if (slot.replica != null) {
      lateSplitter.handleDescendantMessage(slot, slot.replica, message);
    } else if (slot.claimed) {
      slot.deferMessage(message);
    } else if (slot.getStatus().state() == ReplicaState.COPYING) {
      installer.startCatchUp(message.sender(), shardId, slot.replicaId);
    }
  }

  private <T> CompletableFuture<T> runOnControlLoop(Supplier<CompletableFuture<T>> operation) {
    return recovered.thenComposeAsync(_ -> operation.get(), controlLoop);
  }

  @Override
  public void setMembershipCheck(MembershipCheck check) {
    lifecycle.setMembershipCheck(check);
  }

  @Override
  public DiskIncarnation getIncarnation() {
    return incarnation;
  }

  @Override
  public CompletableFuture<Void> createInitialMember(
      ShardId shardId, List<NodeId> voters, DiskIncarnation assignee) {
    if (!assignee.diskId().equals(incarnation.diskId())) {
      return CompletableFuture.completedFuture(null);
    }
    // A bootstrap always names the current run, although an old disk may predate an earlier one.
    boolean mayRepeatBootstrap =
        shardId.equals(ShardId.METADATA)
            && context.logStore().getDiskStatus() == DiskStatus.SUSPECT;
    return runOnControlLoop(
        () ->
            lifecycle.createInitialMember(
                shardId, voters, mayRepeatBootstrap || mayHaveLostData(assignee)));
  }

  @Override
  public CompletableFuture<Void> createInheritedMember(ShardId shardId, DiskIncarnation assignee) {
    if (!assignee.diskId().equals(incarnation.diskId())) {
      return CompletableFuture.completedFuture(null);
    }
    return runOnControlLoop(
        () ->
            lifecycle.createVacantMember(
                shardId, lifecycle.getInitialReplicaId(), mayHaveLostData(assignee)));
  }

  @Override
  public CompletableFuture<Void> restoreLostVoter(ShardId shardId, ReplicaId voter, NodeId peer) {
    return runOnControlLoop(() -> restorer.restoreVoter(shardId, voter, peer));
  }

  /** Unless the disk was rolled back, a member that it has no record of never existed. */
  private boolean mayHaveLostData(DiskIncarnation assignee) {
    return !diskTrusted && !assignee.continuityId().equals(incarnation.continuityId());
  }

  @Override
  public CompletableFuture<Void> joinGroup(ShardId shardId, NodeId leader) {
    return runOnControlLoop(() -> installer.joinGroup(shardId, leader, HostProtocol.JOIN));
  }

  @Override
  public CompletableFuture<Void> joinAsSearchReplica(ShardId shardId, NodeId leader) {
    return runOnControlLoop(
        () -> installer.joinGroup(shardId, leader, HostProtocol.JOIN_AS_SEARCH_REPLICA));
  }

  @Override
  public CompletableFuture<Void> changeMembership(
      ShardId shardId, Membership expected, Membership updated) {
    return runOnControlLoop(
        () -> table.requireReplica(shardId).getHandle().changeMembership(expected, updated));
  }

  @Override
  public CompletableFuture<List<ReadIndexAge>> measureReadIndexAges(ShardId shardId) {
    Replica replica = table.getReplica(shardId);
    return replica == null
        ? CompletableFuture.failedFuture(new NotLeaderException(shardId, null))
        : replica.getHandle().measureReadIndexAges();
  }

  @Override
  public void transferLeadership(ShardId shardId, ReplicaId target) {
    Replica replica = table.getReplica(shardId);
    if (replica != null) {
      replica.getHandle().transferLeadership(target);
    }
  }

  @Override
  public CompletableFuture<Void> deleteReplica(ShardId shardId, ReplicaId replicaId) {
    return runOnControlLoop(
        () -> {
          ReplicaSlot slot = table.getSlot(shardId);
          if (slot == null || !slot.replicaId.equals(replicaId)) {
            return CompletableFuture.completedFuture(null);
          }
          copyClient.cancelCopies(shardId::overlaps);
          return lifecycle.deleteSlot(slot);
        });
  }

  @Override
  public CompletableFuture<Void> deleteIndex(UUID indexUuid) {
    return runOnControlLoop(
        () -> {
          copyClient.cancelCopies(shardId -> shardId.indexUuid().equals(indexUuid));
          return lifecycle.deleteIndex(indexUuid);
        });
  }

  @Override
  public List<ShardId> listOrphans() {
    return lifecycle.listOrphans();
  }

  @Override
  public CompletableFuture<Void> deleteOrphan(ShardId shardId) {
    return runOnControlLoop(() -> lifecycle.deleteOrphan(shardId));
  }

  @Override
  public CompletableFuture<List<ShardId>> trustDisk() {
    return runOnControlLoop(
        () -> {
          diskTrusted = true;
          registry.trustVacancies();
          return Futures.collectAll(
                  table.getSlots().stream().map(LocalReplicationHost::trustSlot).toList())
              .thenApply(results -> results.stream().flatMap(Optional::stream).toList());
        });
  }

  /** Yields the slot's group if its replica was running and suspect. */
  private static CompletableFuture<Optional<ShardId>> trustSlot(ReplicaSlot slot) {
    if (slot.replica == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return slot.replica
        .getHandle()
        .trustDisk()
        .handle(
            (wasSuspect, failure) ->
                failure == null && wasSuspect ? Optional.of(slot.shardId) : Optional.empty());
  }

  @Override
  public List<ReplicaStatus> getStatuses() {
    return table.getSlots().stream().map(ReplicaSlot::getStatus).toList();
  }

  @Override
  public boolean mayHaveChangedMembership(ShardId shardId, Duration period) {
    Replica replica = table.getReplica(shardId);
    return replica == null || replica.mayHaveChangedMembership(period);
  }

  @Override
  public void addStatusListener(Runnable listener) {
    table.addListener(listener);
  }

  @Override
  public CompletableFuture<Void> close() {
    return runOnControlLoop(
        () -> {
          return Futures.collectAll(
                  table.getSlots().stream()
                      .flatMap(slot -> Stream.ofNullable(table.getReplica(slot.shardId)))
                      .map(replica -> replica.getHandle().prepareStop())
                      .toList())
              .thenCompose(_ -> runOnControlLoop(this::closeReplicas));
        });
  }

  private CompletableFuture<Void> closeReplicas() {
    copyClient.cancelCopies(_ -> true);
    return lifecycle.close();
  }
}
