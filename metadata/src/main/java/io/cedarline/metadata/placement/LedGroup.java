package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.Membership;
import io.cedarline.replication.ReplicaStatus;
import java.util.List;
import java.util.Objects;

/**
 * A group as its leader reports it.
 *
 * @param movable whether its replicas may move for the sake of balance
 * @param lastComparedReplica the members up to this number have been compared since their copy
 */
record LedGroup(
    ReplicaStatus status,
    int targetVoterCount,
    boolean movable,
    long lastComparedReplica,
    ReplicaSize size,
    int writeWeight) {
  /** Returns what a replica, or the leadership, adds to its node's total load. */
  int getWeight() {
    return size.getWeight() + writeWeight;
  }

  boolean isCompared(ReplicaId member) {
    return member.number() <= lastComparedReplica;
  }

  ShardId getShardId() {
    return status.shardId();
  }

  NodeId getLeaderNode() {
    return status.replicaId().node();
  }

  Membership getMembership() {
    return Objects.requireNonNull(status.membership());
  }

  List<ReplicaId> getVoters() {
    return getMembership().voters();
  }

  /** Returns whether the applied membership is at or after {@code replicaId}, and lacks it. */
  boolean provesRemoval(ReplicaId replicaId) {
    return status.appliedIndex() >= replicaId.number()
        && !getMembership().contains(replicaId)
        && !getMembership().previousVoters().contains(replicaId);
  }

  boolean hasMemberOn(NodeId node) {
    return getMembership().getMembers().stream().anyMatch(member -> member.node().equals(node));
  }

  /** Returns whether the current members would form a quorum without {@code member}. */
  boolean canRemove(ReplicaId member) {
    Membership remaining = getMembership().without(member);
    return remaining.voters().stream().filter(status::isCurrent).count()
        >= remaining.getQuorumSize();
  }

  /** Returns whether it has a learner or a surplus voter. */
  boolean isMoving() {
    return !getMembership().learners().isEmpty() || getVoters().size() > targetVoterCount;
  }

  /** Returns whether all its members are current voters, and none is surplus. */
  boolean isSettled() {
    return !isMoving() && getVoters().stream().allMatch(status::isCurrent);
  }
}
