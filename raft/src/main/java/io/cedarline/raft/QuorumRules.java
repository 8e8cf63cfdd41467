package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Every rule that counts replicas.
 *
 * <p>A majority of q voters intersects every majority of the same membership, and of a membership
 * that differs by one voter. If one replica in that intersection may have lost its data, one more
 * replica is needed: q + 1 in all, or q peers of the replica in question. Two voters have no such
 * spare replica, so a change between two and three must satisfy each rule in both sets of voters.
 */
final class QuorumRules {
  private QuorumRules() {}

  /** Returns the highest value that a majority of the voters have reached. */
  static long computeMajorityValue(Membership membership, ToLongFunction<ReplicaId> valueOfVoter) {
    long value = computeMajorityValue(membership.voters(), valueOfVoter);
    return membership.hasPreviousVoters()
        ? Math.min(value, computeMajorityValue(membership.previousVoters(), valueOfVoter))
        : value;
  }

  private static long computeMajorityValue(
      List<ReplicaId> voters, ToLongFunction<ReplicaId> valueOfVoter) {
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOfVoter.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[values.length - getQuorumSize(voters)];
  }

  /** An election needs q non-suspect votes, or any q + 1 votes (all, if there are fewer voters). */
  static boolean isElectionWon(Membership membership, Map<ReplicaId, Boolean> suspectByGranter) {
    return membership.getVoterSets().stream()
        .allMatch(voters -> isElectionWon(voters, suspectByGranter));
  }

  private static boolean isElectionWon(
      List<ReplicaId> voters, Map<ReplicaId, Boolean> suspectByGranter) {
    int voteCount = 0;
    int nonSuspectCount = 0;
    for (ReplicaId voter : voters) {
      Boolean suspect = suspectByGranter.get(voter);
      if (suspect != null) {
        voteCount++;
        nonSuspectCount += suspect ? 0 : 1;
      }
    }
    int quorumSize = getQuorumSize(voters);
    return nonSuspectCount >= quorumSize || voteCount >= Math.min(quorumSize + 1, voters.size());
  }

  /** A suspect replica needs the terms of q other voters (all, if there are fewer). */
  static boolean isRecoveryQuorum(
      Membership membership, ReplicaId self, Set<ReplicaId> responders) {
    return membership.getVoterSets().stream()
        .allMatch(voters -> isRecoveryQuorum(voters, self, responders));
  }

  private static boolean isRecoveryQuorum(
      List<ReplicaId> voters, ReplicaId self, Set<ReplicaId> responders) {
    List<ReplicaId> peers = voters.stream().filter(id -> !id.equals(self)).toList();
    long responseCount = peers.stream().filter(responders::contains).count();
    return responseCount >= Math.min(getQuorumSize(voters), peers.size());
  }

  static int getQuorumSize(List<ReplicaId> voters) {
    return voters.size() / 2 + 1;
  }
}
