package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.Append;
import io.cedarline.raft.RaftMessage.VoteResponse;
import java.util.List;

/** Starts a new term and collects votes in it. */
final class Candidate implements Role {
  /** The timeout doubles after each failed election, so that voters with slow disks can respond. */
  private static final int MAX_TIMEOUT_DOUBLINGS = 3;

  private final ReplicaState state;
  private final Election election;
  private final int failedElectionCount;

  Candidate(ReplicaState state, int failedElectionCount) {
    this.state = state;
    this.failedElectionCount = Math.min(failedElectionCount, MAX_TIMEOUT_DOUBLINGS);
    state.recordVote(state.getTerm() + 1, state.id);
    election = new Election(state, false, state.drawElectionTimeout() << this.failedElectionCount);
  }

  @Override
  public RoleType getType() {
    return RoleType.CANDIDATE;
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

  @Override
  public void postponeCampaign() {
    election.postponeTimeout();
  }

  @Override
  public Role tick() {
    election.tick();
    return election.isTimedOut() ? new PreCandidate(state, failedElectionCount + 1) : this;
  }

  @Override
  public Role flush() {
    return election.isWon() ? new Leader(state) : this;
  }

  @Override
  public List<ReplicaId> getAwaitedVoters() {
    return election.getAwaitedVoters();
  }
}
