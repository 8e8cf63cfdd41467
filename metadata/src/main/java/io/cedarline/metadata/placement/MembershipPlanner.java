package io.cedarline.metadata.placement;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * Chooses the next step that brings one group to its target number of healthy voters. It derives
 * the step from the membership alone, so any controller can continue what another one began.
 *
 * @param lostMembers tells whether a member's data is corrupt or missing on its live node
 * @param defersShardJoins whether the capacity for copies is kept for the metadata group
 */
record MembershipPlanner(
    PlacementPlan plan, BiPredicate<ShardId, ReplicaId> lostMembers, boolean defersShardJoins) {

  private static final int MIN_COMPARABLE_VOTER_COUNT = 3;

  void planNextStep(LedGroup group) {
    Optional<ReplicaId> useless =
        group.getMembership().getMembers().stream()
            .filter(member -> isUseless(group, member) && group.canRemove(member))
            .findFirst();
    if (useless.isPresent()) {
      plan.addRemoval(group, useless.get());
    } else if (group.getVoters().size() > group.targetVoterCount()) {
      plan.findSurplusVoter(group).ifPresent(surplus -> planSurplusRemoval(group, surplus));
    } else if (!group.getMembership().learners().isEmpty()) {
      planPromotion(group, group.getMembership().learners().getFirst());
    } else if (plan.countRemainingVoters(group) < group.targetVoterCount()) {
      planJoin(group);
    }
  }

  private boolean isLeaving(ReplicaId member) {
    return plan.getNode(member.node()).isLeaving();
  }

  /** A voter on a dead node stays until its replacement is ready, in case the node returns. */
  private boolean isUseless(LedGroup group, ReplicaId member) {
    boolean isAbandonedLearner =
        group.getMembership().isLearner(member)
            && (isLeaving(member) || !plan.getNode(member.node()).isLive());
    return isAbandonedLearner || lostMembers.test(group.getShardId(), member);
  }

  private void planSurplusRemoval(LedGroup group, ReplicaId surplus) {
    // A live voter may be the only one that holds a value which a copy has got wrong.
    boolean awaitsComparison =
        plan.getNode(surplus.node()).isLive()
            && !group.getVoters().stream().allMatch(group::isCompared);
    // A voter that lags on a live node may turn out to be lost, and is then the one to remove.
    boolean awaitsLaggingVoter =
        group.status().isCurrent(surplus)
            && group.getVoters().stream()
                .anyMatch(
                    voter ->
                        plan.getNode(voter.node()).isLive() && !group.status().isCurrent(voter));
    if (awaitsComparison || awaitsLaggingVoter || !group.canRemove(surplus)) {
      return;
    }
    if (surplus.node().equals(group.getLeaderNode())) {
      plan.listSuccessors(group)
          .findFirst()
          .ifPresent(successor -> plan.addTransfer(group, successor));
    } else {
      plan.addRemoval(group, surplus);
    }
  }

  /** The promotion precedes the removal of a dead voter, whose node may still return. */
  private void planPromotion(LedGroup group, ReplicaId learner) {
    if (!group.status().isCurrent(learner)
        || !plan.getNode(learner.node()).hasApplied(group.getShardId())) {
      return;
    }
    // A group that lacks a voter regains it first, and is compared afterwards.
    boolean awaitsComparison =
        group.getVoters().size() >= MIN_COMPARABLE_VOTER_COUNT
            && group.getVoters().stream().allMatch(voter -> plan.getNode(voter.node()).isLive());
    if (awaitsComparison && !group.isCompared(learner)) {
      return;
    }
    long survivorCount =
        group.getVoters().stream()
            .filter(voter -> !isLeaving(voter) || plan.getNode(voter.node()).isLive())
            .count();
    boolean isRebuild = survivorCount < group.targetVoterCount();
    plan.addAction(
        new PlacementAction.Promote(
            group.getLeaderNode(), group.getShardId(), group.getMembership(), learner, isRebuild));
  }

  private void planJoin(LedGroup group) {
    if (defersShardJoins && !group.getShardId().equals(ShardId.METADATA)) {
      return;
    }
    plan.listCandidates(group)
        .min(
            Comparator.comparing(PlacementNode::copyFailed)
                .thenComparingLong(node -> plan.countVotersInRow(group, node.row()))
                .thenComparing(node -> node.lacksCapacityFor(group.size()))
                .thenComparing(PlacementNode::slow)
                .thenComparing(PlacementNode::id, plan.replicaLoads.createOrder(group.getShardId()))
                .thenComparingInt(node -> plan.countExcessPeers(group, node)))
        .ifPresent(target -> plan.tryAddJoin(group, target.id()));
  }
}
