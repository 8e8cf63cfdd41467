package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a node's drain.
 *
 * @param replicaCount the groups, the metadata group included, that have a member on the node
 * @param problem why the drain waits for another node and what the operator can do, or null
 */
public record DrainStatus(
    NodeId node, boolean draining, int replicaCount, @Nullable String problem) {
  static DrainStatus of(ClusterState state, NodeId node) {
    NodeMetadata metadata = NodeCommands.requireNode(state, node);
    return new DrainStatus(
        node,
        metadata.draining(),
        NodeCommands.countReplicas(state, node),
        findProblem(state, metadata, List.of()).orElse(null));
  }

  /** Returns this status with the problem that the {@code leaderlessShards} cause, if any. */
  public DrainStatus withLeaderlessShards(ClusterState state, List<ShardId> leaderlessShards) {
    return new DrainStatus(
        node,
        draining,
        replicaCount,
        findLeaderProblem(state, node, leaderlessShards).orElse(problem));
  }

  DrainStatus withRefusedCopy(RefusedCopies.Refusal refusal) {
    return new DrainStatus(
        node,
        draining,
        replicaCount,
        "the drain of node [%s] waits: node [%s] lacks disk space: %s; free space there, or add a node"
            .formatted(node, refusal.node(), refusal.reason()));
  }

  DrainStatus withUnverifiedCopy(ShardId shardId) {
    return new DrainStatus(
        node,
        draining,
        replicaCount,
        "the drain of node [%s] waits: the replicas of shard [%s] differ in a key that has no majority value, which the log of its leader names; write that document again"
            .formatted(node, shardId));
  }

  /** Returns the {@link #problem} of each drain that has one. */
  public static List<String> listProblems(ClusterState state, List<ShardId> leaderlessShards) {
    return state.nodes().values().stream()
        .flatMap(node -> findProblem(state, node, leaderlessShards).stream())
        .toList();
  }

  private static Optional<String> findProblem(
      ClusterState state, NodeMetadata node, List<ShardId> leaderlessShards) {
    return node.draining()
        ? findLeaderProblem(state, node.id(), leaderlessShards)
            .or(() -> findCapacityProblem(state, node))
            .or(() -> findDeletionProblem(state, node.id()))
        : Optional.empty();
  }

  private static Optional<String> findLeaderProblem(
      ClusterState state, NodeId node, List<ShardId> leaderlessShards) {
    long blockedCount =
        leaderlessShards.stream()
            .map(state.routes()::get)
            .filter(route -> route != null && route.getNodes().contains(node))
            .count();
    return blockedCount == 0
        ? Optional.empty()
        : Optional.of(
            "the drain of node [%s] waits: %d of its replicas belong to shards without a leader; start the nodes that [cedarline status] names for them, or delete their indices"
                .formatted(node, blockedCount));
  }

  /** The replicas of a deleted index stay until each of its shards has logged the fence. */
  private static Optional<String> findDeletionProblem(ClusterState state, NodeId node) {
    return state.routes().values().stream()
        .filter(route -> route.getNodes().contains(node))
        .flatMap(route -> Stream.ofNullable(state.pendingFences().get(route.shardId().indexUuid())))
        .filter(fence -> fence.deletedIndex() != null)
        .findFirst()
        .map(
            fence ->
                "the drain of node [%s] waits for the deletion of index [%s], which needs a majority of each shard; start its stopped nodes or, if they are gone for good, send [DELETE /_cluster/fences/%s?accept_data_loss=true]"
                    .formatted(node, fence.indexName(), fence.indexName()));
  }

  private static Optional<String> findCapacityProblem(ClusterState state, NodeMetadata node) {
    long blockedCount =
        state.routes().values().stream()
            .filter(
                route ->
                    route.getVoterNodes().contains(node.id()) && lacksReplacementNode(state, route))
            .count();
    return blockedCount == 0
        ? Optional.empty()
        : Optional.of(
            "the drain of node [%s] waits: no running node can take %d of its replicas; add a node, start a stopped one, or cancel the drain"
                .formatted(node.id(), blockedCount));
  }

  /** Returns whether the group has no surplus voter, and no node could hold another. */
  private static boolean lacksReplacementNode(ClusterState state, ShardRoute route) {
    List<NodeId> voters = route.getVoterNodes();
    int targetCount =
        state
            .findIndex(route.shardId().indexUuid())
            .map(index -> VoterCounts.computeTarget(state, index))
            .orElseGet(() -> VoterCounts.computeMetadataTarget(state, voters.size()));
    return voters.size() <= targetCount
        && state.nodes().values().stream()
            .noneMatch(
                node ->
                    node.acceptsReplicas(NodeRole.getVoterRole(route.shardId()))
                        && !voters.contains(node.id()));
  }

  /** Returns whether the node can be stopped permanently. */
  public boolean isCompleted() {
    return draining && replicaCount == 0;
  }
}
