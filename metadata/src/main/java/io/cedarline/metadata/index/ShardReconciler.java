package io.cedarline.metadata.index;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.runtime.Futures;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.InitialMember;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.ReplicationHost;
import io.cedarline.shard.LocalShards;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.ShardStatus;
import io.cedarline.shard.command.ShardCommand;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the local replicas match the cluster state: creates initial members, deletes those of
 * deleted indices, and logs newer definitions, consumer sets and fences in the shards that this
 * node leads. Every action is harmless when the state is stale. The control loop owns the mutable
 * fields.
 */
public final class ShardReconciler {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReconciler.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final NodeId localNode;
  private final EventLoop loop;
  private final MetadataClient metadata;
  private final ReplicationHost replication;
  private final LocalShards localShards;
  private final LostVoterReconciler lostVoters;
  private final OrphanReconciler orphans;
  private final AtomicBoolean scheduled = new AtomicBoolean();
  private final Set<ShardId> createdShards = new HashSet<>();
  private final Set<UUID> indicesBeingDeleted = new HashSet<>();
  private final Set<ShardId> shardsBeingUpdated = new HashSet<>();

  private boolean stopped;

  /** The routes with a member on this node, in the state with {@code scannedVersion}. */
  private List<ShardRoute> localRoutes = List.of();

  private @Nullable Long scannedVersion;

  public ShardReconciler(
      NodeId localNode,
      EventLoop loop,
      MetadataClient metadata,
      ReplicationHost replication,
      LocalShards localShards) {
    this.localNode = localNode;
    this.loop = loop;
    this.metadata = metadata;
    this.replication = replication;
    this.localShards = localShards;
    lostVoters = new LostVoterReconciler(localNode, loop, metadata, replication);
    orphans = new OrphanReconciler(localNode, metadata, replication);
  }

  /** Call once; it reschedules itself. */
  public void reconcilePeriodically() {
    requestReconciliation();
    orphans.deleteUnusedOrphans();
    loop.schedule(RETRY_INTERVAL, this::reconcilePeriodically);
  }

  /** Any thread. */
  public void requestReconciliation() {
    if (scheduled.compareAndSet(false, true)) {
      loop.execute(this::reconcile);
    }
  }

  /** Call on the loop. */
  public void stop() {
    stopped = true;
  }

  private void reconcile() {
    if (stopped) {
      return;
    }
    scheduled.set(false);
    ClusterState state = metadata.getState();
    if (state.isFormed() && !Objects.equals(scannedVersion, state.version())) {
      scannedVersion = state.version();
      createdShards.retainAll(state.routes().keySet());
      localRoutes =
          state.routes().values().stream()
              .filter(route -> route.getNodes().contains(localNode))
              .toList();
    }
    localRoutes.forEach(this::createInitialMember);
    lostVoters.restoreVoters(localRoutes);
    for (ReplicaStatus status : replication.getStatuses()) {
      UUID indexUuid = status.shardId().indexUuid();
      if (state.deletedIndices().containsKey(indexUuid)) {
        deleteIndex(indexUuid);
      } else if (status.state() == ReplicaState.LEADER) {
        localShards.findReplica(status.shardId()).ifPresent(replica -> updateShard(state, replica));
      }
    }
  }

  private void createInitialMember(ShardRoute route) {
    for (InitialMember member : route.initialMembers()) {
      if (member.node().equals(localNode)
          && route.membership().isVoter(new ReplicaId(localNode, 0))
          && createdShards.add(route.shardId())) {
        createMember(route, member)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null) {
                    LOG.warn("cannot create a replica of [{}]", route.shardId(), failure);
                    createdShards.remove(route.shardId());
                  }
                },
                loop);
      }
    }
  }

  private CompletableFuture<Void> createMember(ShardRoute route, InitialMember member) {
    if (route.inherited()) {
      return replication.createInheritedMember(route.shardId(), member.incarnation());
    }
    List<NodeId> voters = route.initialMembers().stream().map(InitialMember::node).toList();
    return replication.createInitialMember(route.shardId(), voters, member.incarnation());
  }

  private void deleteIndex(UUID indexUuid) {
    if (indicesBeingDeleted.add(indexUuid)) {
      replication
          .deleteIndex(indexUuid)
          .whenCompleteAsync(
              (_, failure) -> {
                indicesBeingDeleted.remove(indexUuid);
                if (failure != null) {
                  LOG.warn("cannot delete the replicas of index [{}]", indexUuid, failure);
                }
              },
              loop);
    }
  }

  private void updateShard(ClusterState state, ShardReplica replica) {
    ShardId shardId = replica.getShardId();
    Optional<ShardCommand> command =
        state
            .findIndex(shardId.indexUuid())
            .flatMap(index -> findNextCommand(state, index, replica.getStatus()));
    if (command.isEmpty() || !shardsBeingUpdated.add(shardId)) {
      return;
    }
    CompletableFuture<Void> execution = replica.execute(command.get());
    execution.whenCompleteAsync(
        (_, failure) -> {
          shardsBeingUpdated.remove(shardId);
          if (failure != null) {
            LOG.debug("cannot update shard [{}]: {}", shardId, Futures.unwrap(failure).toString());
          }
        },
        loop);
  }

  private static Optional<ShardCommand> findNextCommand(
      ClusterState state, IndexMetadata index, ShardStatus status) {
    if (status.generation() == 0) {
      return Optional.of(new ShardCommand.UpdateDefinition(index.definition()));
    }
    // A shard with consumers cannot begin an import, so a restore logs them itself.
    if (status.consumerSetVersion() < index.consumerSetVersion() && !index.restoring()) {
      return Optional.of(
          new ShardCommand.SetConsumers(
              index.consumerSetVersion(),
              state.getConsumers(index.uuid()).stream()
                  .map(ConsumerConfig::registration)
                  .toList()));
    }
    long fenceVersion = state.fenceVersions().getOrDefault(index.uuid(), 0L);
    if (status.fenceVersion() < fenceVersion) {
      return Optional.of(new ShardCommand.Fence(fenceVersion));
    }
    Optional<IndexDefinition> newer =
        findNewerDefinition(index, status.generation(), status.definitionVersion());
    ShardStatus.Rollover rollover = status.rollover();
    if (newer.isEmpty() && rollover != null) {
      newer = findNewerDefinition(index, rollover.generation(), rollover.definitionVersion());
    }
    return newer.map(ShardCommand.UpdateDefinition::new);
  }

  private static Optional<IndexDefinition> findNewerDefinition(
      IndexMetadata index, int generation, long version) {
    return index.findDefinition(generation).filter(definition -> definition.version() > version);
  }
}
