package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.metadata.group.GroupReports;
import io.cedarline.metadata.state.NodeRole;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Chooses the next step that gives one shard a replica on each of its search nodes. If such a node
 * holds a voter, that serves its searches, and the search replica goes to another node as a spare.
 *
 * @param searchNodes the nodes that {@link SearchLayout} has assigned
 */
record SearchReplicaPlanner(
    PlacementPlan plan,
    GroupReports reports,
    LedGroup group,
    List<NodeId> searchNodes,
    int targetCount) {

  void planNextStep() {
    Optional<ReplicaId> removable =
        findDeadReplica()
            .or(this::findVoterObstacle)
            .or(this::findRowObstacle)
            .or(this::findSurplusReplica);
    if (removable.isEmpty()) {
      planJoin();
    } else if (group.canRemove(removable.get())) {
      plan.addRemoval(group, removable.get());
    }
  }

  private Stream<ReplicaId> streamReplicas() {
    return group.getMembership().searchReplicas().stream();
  }

  private Optional<ReplicaId> findDeadReplica() {
    return streamReplicas()
        .filter(replica -> plan.getNode(replica.node()).condition() == PlacementNode.Condition.DEAD)
        .findFirst();
  }

  /** A node holds one replica of a shard, and a missing voter takes precedence. */
  private Optional<ReplicaId> findVoterObstacle() {
    if (!lacksVoter()
        || !group.getMembership().learners().isEmpty()
        || plan.listCandidates(group).findAny().isPresent()
        || plan.listNodes().stream().anyMatch(this::isFreeAfterDeletion)) {
      return Optional.empty();
    }
    return streamReplicas()
        .filter(replica -> canHoldVoter(plan.getNode(replica.node())))
        .findFirst();
  }

  /** Returns whether only the pending deletion of a removed replica keeps a voter off the node. */
  private boolean isFreeAfterDeletion(PlacementNode node) {
    return canHoldVoter(node)
        && !node.slow()
        && !group.hasMemberOn(node.id())
        && node.replicas().stream()
            .filter(replica -> replica.shardId().overlaps(group.getShardId()))
            .allMatch(
                replica ->
                    replica.shardId().equals(group.getShardId())
                        && group.provesRemoval(replica.replicaId()));
  }

  /** A node that is free, or still deletes its replica, can take that voter instead. */
  private Optional<ReplicaId> findRowObstacle() {
    return streamReplicas()
        .filter(replica -> group.isSettled() && spreadsVoters(plan.getNode(replica.node())))
        .findFirst()
        .filter(
            _ ->
                plan.listNodes().stream()
                    .noneMatch(node -> !group.hasMemberOn(node.id()) && spreadsVoters(node)));
  }

  /** Returns whether a voter can move to {@code target} from a row with at least two more. */
  private boolean spreadsVoters(PlacementNode target) {
    if (!canHoldVoter(target) || target.slow() || target.copyFailed() || !group.movable()) {
      return false;
    }
    long targetRowCount = plan.countVotersInRow(group, target.row());
    return !target.lacksCapacityFor(group.size())
        && group.getVoters().stream()
            .map(voter -> plan.getNode(voter.node()).row())
            .anyMatch(row -> plan.countVotersInRow(group, row) > targetRowCount + 1);
  }

  private static boolean canHoldVoter(PlacementNode node) {
    return node.roles().contains(NodeRole.DATA) && node.isLive() && !node.draining();
  }

  private boolean lacksVoter() {
    return plan.countRemainingVoters(group) < group.targetVoterCount();
  }

  private Optional<ReplicaId> findSurplusReplica() {
    List<ReplicaId> spares = listSpares();
    return streamReplicas()
        .filter(replica -> !searchNodes.contains(replica.node()) && !spares.contains(replica))
        .findFirst()
        .filter(_ -> searchNodes.stream().map(plan::getNode).noneMatch(this::isAwaited));
  }

  /** A former search node keeps its replica until its successors can serve. */
  private boolean isAwaited(PlacementNode node) {
    return node.isLive()
        && !node.copyFailed()
        && (group.hasMemberOn(node.id()) || streamCandidates().anyMatch(node::equals))
        && reports.getReplicas(group.getShardId()).stream()
            .filter(entry -> entry.replica().replicaId().node().equals(node.id()))
            .noneMatch(entry -> entry.shard() != null && entry.shard().searchable());
  }

  private long countRequiredSpares() {
    long voterCount =
        group.getVoters().stream().filter(voter -> searchNodes.contains(voter.node())).count();
    return searchNodes.isEmpty() ? 0 : Math.max(0, targetCount - searchNodes.size() + voterCount);
  }

  private List<ReplicaId> listSpares() {
    return streamReplicas()
        .filter(replica -> !searchNodes.contains(replica.node()))
        .filter(replica -> plan.getNode(replica.node()).roles().contains(NodeRole.SEARCH))
        .filter(replica -> !plan.getNode(replica.node()).draining())
        .limit(countRequiredSpares())
        .toList();
  }

  private Stream<PlacementNode> streamCandidates() {
    return plan.listCandidates(group, NodeRole.SEARCH)
        .filter(node -> !node.copyFailed() && !(canHoldVoter(node) && lacksVoter()));
  }

  private void planJoin() {
    boolean lacksSpare = listSpares().size() < countRequiredSpares();
    if (!lacksSpare && searchNodes.stream().allMatch(group::hasMemberOn)) {
      return;
    }
    List<NodeId> targets =
        streamCandidates()
            .map(PlacementNode::id)
            .filter(node -> lacksSpare || searchNodes.contains(node))
            .sorted(
                Comparator.comparing((NodeId node) -> !searchNodes.contains(node))
                    .thenComparingInt(node -> plan.getNode(node).replicas().size()))
            .toList();
    for (NodeId target : targets) {
      // Balancing waits for all other groups, so the node would not stay free for that voter.
      boolean takesVoter = !group.isMoving() && spreadsVoters(plan.getNode(target));
      if (takesVoter ? plan.tryAddJoin(group, target) : plan.tryAddSearchJoin(group, target)) {
        return;
      }
    }
  }
}
