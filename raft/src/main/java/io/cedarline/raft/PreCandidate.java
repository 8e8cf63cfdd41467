package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.Append;
import io.cedarline.raft.RaftMessage.VoteResponse;
import java.util.List;

/** Finds out whether it could win an election, before it disrupts the group with a new term. */
final class PreCandidate implements Role {
  private final ReplicaState state;
  private final Election election;
  private final int failedElectionCount;

  PreCandidate(ReplicaState state, int failedElectionCount) {
    this.state = state;
    this.failedElectionCount = failedElectionCount;
    election = new Election(state, true, state.drawElectionTimeout());
  }

  @Override
  public RoleType getType() {
    return RoleType.PRE_CANDIDATE;
  }

  @Override
  public Role handleMessage(ReplicaId sender, RaftMessage message) {
    if (message instanceof Append) {
      return new Follower(state).handleMessage(sender, message);
    }
    if (message instanceof VoteResponse response) {
      election.countVote(sender, response);
    }
    return this;
  }

  /** Breaks the tie between pre-votes that start together, which would otherwise split the vote. */
  boolean hasPrecedenceOver(ReplicaId rival, LogPosition rivalPosition) {
    return election.isInFirstTick()
        && state.id.compareTo(rival) < 0
        && rivalPosition.equals(state.log.getLastPosition());
  }

  @Override
  public Role tick() {
    election.tick();
    return election.isTimedOut() ? new PreCandidate(state, failedElectionCount) : this;
  }

  @Override
  public Role flush() {
    return election.isWon() ? new Candidate(state, failedElectionCount) : this;
  }

  @Override
  public List<ReplicaId> getAwaitedVoters() {
    return election.getAwaitedVoters();
  }
}
