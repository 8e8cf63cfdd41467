package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.state.NodeRole;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/** Starts moves and leadership transfers that even out the nodes. Its groups must be settled. */
final class BalancePlanner {
  private final PlacementPlan plan;

  /** For each index, the nodes of each row with the lightest first, as of the last move. */
  private final Map<UUID, Collection<List<PlacementNode>>> rowsByIndex = new HashMap<>();

  BalancePlanner(PlacementPlan plan) {
    this.plan = plan;
  }

  /** Starts a move, if one spreads the group over more rows or evens out two nodes. */
  void planMove(LedGroup group) {
    ShardId shardId = group.getShardId();
    Comparator<NodeId> loadOrder = plan.replicaLoads.createOrder(shardId);
    List<NodeId> sources =
        group.getVoters().stream().map(ReplicaId::node).sorted(loadOrder.reversed()).toList();
    NodeRole role = NodeRole.getVoterRole(shardId);
    // If a move to one node is no improvement, neither is one to a heavier node of its row.
    List<PlacementNode> targets =
        rowsByIndex.computeIfAbsent(shardId.indexUuid(), _ -> sortRows(loadOrder, role)).stream()
            .flatMap(
                row ->
                    row.stream()
                        .takeWhile(
                            target ->
                                sources.stream()
                                    .anyMatch(
                                        source ->
                                            isImprovement(group, plan.getNode(source), target))))
            .filter(
                node ->
                    PlacementPlan.isCandidate(group, node, role)
                        && !node.lacksCapacityFor(group.size()))
            .sorted(
                Comparator.comparing(PlacementNode::id, loadOrder)
                    .thenComparingInt(node -> plan.countExcessPeers(group, node))
                    .thenComparing(PlacementNode::id))
            .toList();
    for (PlacementNode target : targets) {
      for (NodeId source : sources) {
        if (isImprovement(group, plan.getNode(source), target)
            && plan.tryAddJoin(group, target.id())) {
          plan.replicaLoads.add(shardId, source, -1);
          rowsByIndex.clear();
          return;
        }
      }
    }
  }

  private Collection<List<PlacementNode>> sortRows(Comparator<NodeId> loadOrder, NodeRole role) {
    return plan.listNodes().stream()
        .filter(node -> node.isStable() && !node.slow() && !node.copyFailed())
        .filter(node -> node.roles().contains(role))
        .sorted(Comparator.comparing(PlacementNode::id, loadOrder))
        .collect(Collectors.groupingBy(PlacementNode::row))
        .values();
  }

  private boolean isImprovement(LedGroup group, PlacementNode source, PlacementNode target) {
    long rowDifference =
        plan.countVotersInRow(group, source.row()) - plan.countVotersInRow(group, target.row());
    boolean keepsRowSpread = source.row() == target.row() || rowDifference == 1;
    return rowDifference > 1
        || (keepsRowSpread
            && isInFullestRow(group, source, target)
            && plan.replicaLoads.isImprovement(group.getShardId(), source.id(), target.id()));
  }

  /** The surplus voter after a move comes from the fullest row, so no other can be its source. */
  private boolean isInFullestRow(LedGroup group, PlacementNode source, PlacementNode target) {
    long sourceCount =
        plan.countVotersInRow(group, source.row()) + (source.row() == target.row() ? 1 : 0);
    return group.getVoters().stream()
        .allMatch(
            voter -> plan.countVotersInRow(group, plan.getNode(voter.node()).row()) <= sourceCount);
  }

  /** Transfers the leadership, if that evens out two nodes. */
  void planTransfer(LedGroup group) {
    NodeId leader = group.getLeaderNode();
    plan.listSuccessors(group)
        // A low disk hides whether the successor can apply entries.
        .filter(successor -> !plan.getNode(successor.node()).diskLow())
        .filter(successor -> plan.getNode(successor.node()).canRelieve(plan.getNode(leader)))
        .filter(
            successor ->
                plan.leaderLoads.isImprovement(group.getShardId(), leader, successor.node()))
        .findFirst()
        .ifPresent(successor -> plan.addTransfer(group, successor));
  }
}
