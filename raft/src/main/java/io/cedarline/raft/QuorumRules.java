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
 * replica is needed: q + 1 in all, or q peers of the replica in question.
 */
final class QuorumRules {
  private QuorumRules() {}

  /** Returns the highest value that a majority of the voters have reached. */
  static long computeMajorityValue(Membership membership, ToLongFunction<ReplicaId> valueOfVoter) {
    List<ReplicaId> voters = membership.voters();
    long[] values = new long[voters.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = valueOfVoter.applyAsLong(voters.get(i));
    }
    Arrays.sort(values);
    return values[values.length - membership.getQuorumSize()];
  }

  /** An election needs q non-suspect votes, or any q + 1 votes (all, if there are fewer voters). */
  static boolean isElectionWon(Membership membership, Map<ReplicaId, Boolean> suspectByGranter) {
    int voteCount = 0;
    int nonSuspectCount = 0;
    for (ReplicaId voter : membership.voters()) {
      Boolean suspect = suspectByGranter.get(voter);
      if (suspect != null) {
        voteCount++;
        nonSuspectCount += suspect ? 0 : 1;
      }
    }
    int quorumSize = membership.getQuorumSize();
    return nonSuspectCount >= quorumSize
        || voteCount >= Math.min(quorumSize + 1, membership.voters().size());
  }

  /** A suspect replica needs the terms of q other voters (all, if there are fewer). */
  static boolean isRecoveryQuorum(
      Membership membership, ReplicaId self, Set<ReplicaId> responders) {
    List<ReplicaId> peers = membership.voters().stream().filter(id -> !id.equals(self)).toList();
    long responseCount = peers.stream().filter(responders::contains).count();
    return responseCount >= Math.min(membership.getQuorumSize(), peers.size());
  }
}
