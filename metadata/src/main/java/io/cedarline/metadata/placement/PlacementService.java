package io.cedarline.metadata.placement;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import io.cedarline.common.transport.TransportException;
import io.cedarline.metadata.group.ClusterController;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.replication.ReplicationHost;
import io.cedarline.shard.LocalShards;
import io.cedarline.storage.log.LogStore;
import io.cedarline.storage.log.RestoreRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The operator's actions on nodes, and this node's part in placement. Thread-safe. */
public final class PlacementService {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlacementService.class);
  private static final ErrorType OLD_DISK = new ErrorType(409, "illegal_state_exception");
  private static final ErrorType NODE_UNREACHABLE =
      new ErrorType(503, "node_not_connected_exception");
  private static final Rpc<Empty, List<ShardId>> TRUST_DISK =
      new Rpc<>(
          "placement/trust-disk",
          Lane.CONTROL,
          Empty.CODEC,
          new Codec<>(ShardId::write, ShardId::read).toListCodec());

  private final Transport transport;
  private final MetadataClient metadata;
  private final PlacementController controller;
  private final ClusterController pacedController;
  private final RefusedCopies refusedCopies;
  private final UnverifiedCopies unverifiedCopies;

  public PlacementService(
      NodeRuntime runtime,
      Transport transport,
      MetadataClient metadata,
      ReplicationHost replication,
      LogStore logStore,
      LocalShards shards,
      PlacementSettings settings) {
    Clock clock = runtime.getClock();
    this.transport = transport;
    this.metadata = metadata;
    refusedCopies = new RefusedCopies(clock, transport);
    unverifiedCopies = new UnverifiedCopies(transport, shards);
    PlacementAgent agent = new PlacementAgent(transport, replication, shards, refusedCopies);
    agent.registerHandlers();
    controller = new PlacementController(clock, settings, agent::sendAction);
    metadata.addListener(controller::observeState);
    pacedController = new PacedController(runtime, controller);
    metadata.registerCommand(NodeCommands.SetDraining.class);
    metadata.registerCommand(NodeCommands.RemoveNode.class);
    transport.register(
        TRUST_DISK,
        (_, _) -> {
          logStore.findRestoreRecord().ifPresent(this::refuseOldDisk);
          LOGGER.warn("an operator has declared that this node's disk is current");
          return replication.trustDisk();
        });
  }

  private void refuseOldDisk(RestoreRecord record) {
    NodeId node = transport.getLocalNode();
    throw new CedarlineException(
        OLD_DISK,
        switch (record.evidence()) {
          case ROLLED_BACK ->
              "the restart marker of node [%s], a peer, or an erased end of its log proves that its disk lacks changes that it had stored; start the nodes that it waits for, or delete [%s] on that node to accept the loss of acknowledged writes"
                  .formatted(node, record.path());
          case COPIED ->
              "the data directory of node [%s] is a copy, or comes from another machine; acknowledged writes can be lost if the original ran after the copying began, or ever starts again; start the nodes that it waits for, or rule out both and delete [%s] on that node"
                  .formatted(node, record.path());
        });
  }

  /** Returns the controller to run while this node leads the metadata group. */
  public ClusterController getController() {
    return pacedController;
  }

  /**
   * Returns why this node defers a rebuild. It is current only while it leads the metadata group.
   */
  public Optional<String> findProblem() {
    return controller.findProblem();
  }

  /** Refuses to drain one of three remaining nodes, unless {@code allowsShrink} is true. */
  public CompletableFuture<DrainStatus> startDrain(
      NodeId node, boolean allowsShrink, Duration timeout) {
    return setDraining(new NodeCommands.SetDraining(node, true, allowsShrink), timeout);
  }

  public CompletableFuture<DrainStatus> cancelDrain(NodeId node, Duration timeout) {
    return setDraining(new NodeCommands.SetDraining(node, false, false), timeout);
  }

  private CompletableFuture<DrainStatus> setDraining(
      NodeCommands.SetDraining command, Duration timeout) {
    return metadata
        .submit(command, timeout)
        .thenApply(state -> DrainStatus.of(state, command.node()));
  }

  public CompletableFuture<DrainStatus> getDrainStatus(NodeId node, Duration timeout) {
    return metadata.readLatestState(timeout).thenCompose(state -> describeDrain(state, node));
  }

  private CompletableFuture<DrainStatus> describeDrain(ClusterState state, NodeId node) {
    DrainStatus status = DrainStatus.of(state, node);
    return !status.draining() || status.isCompleted() || status.problem() != null
        ? CompletableFuture.completedFuture(status)
        : unverifiedCopies
            .findShard(state, node)
            .thenApply(shardId -> shardId.map(status::withUnverifiedCopy).orElse(status));
  }

  /** Unless {@code status} has a problem, adds that of a node which refuses one of its copies. */
  public CompletableFuture<DrainStatus> addCopyProblem(DrainStatus status) {
    return status.problem() != null
        ? CompletableFuture.completedFuture(status)
        : refusedCopies
            .findRefusal(metadata.getState(), status.node())
            .thenApply(refusal -> refusal.map(status::withRefusedCopy).orElse(status));
  }

  public CompletableFuture<Void> removeNode(NodeId node, Duration timeout) {
    return metadata.submit(new NodeCommands.RemoveNode(node), timeout).thenAccept(_ -> {});
  }

  /**
   * Clears the suspect flag of every replica on {@code node}, and yields their groups. It needs no
   * metadata leader, because the metadata group itself may be waiting.
   */
  public CompletableFuture<List<ShardId>> trustDisk(NodeId node, Duration timeout) {
    if (!node.equals(transport.getLocalNode())) {
      NodeCommands.requireNode(metadata.getState(), node);
    }
    return transport
        .request(node, TRUST_DISK, Empty.INSTANCE, timeout)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    Futures.unwrap(failure) instanceof TransportException cause
                        ? new CedarlineException(
                            NODE_UNREACHABLE,
                            "node [" + node + "] did not answer: " + cause.getMessage())
                        : failure));
  }
}
