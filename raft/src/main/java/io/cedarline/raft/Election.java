package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.VoteRequest;
import io.cedarline.raft.RaftMessage.VoteResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One round of pre-votes or votes. The node's thread owns it. */
final class Election {
  private final ReplicaState state;
  private final boolean preVote;
  private final ElectionTimer timer;
  private final Map<ReplicaId, Boolean> suspectByGranter = new TreeMap<>();

  /** Starts the round and sends its requests. */
  Election(ReplicaState state, boolean preVote, int timeoutTicks) {
    this.state = state;
    this.preVote = preVote;
    timer = new ElectionTimer(timeoutTicks);
    suspectByGranter.put(state.id, state.isSuspect());
    sendRequests();
  }

  private void sendRequests() {
    VoteRequest request =
        new VoteRequest(state.getTerm(), preVote, state.nonce, state.log.getLastPosition());
    getAwaitedVoters().forEach(voter -> state.send(voter, request));
  }

  void countVote(ReplicaId voter, VoteResponse response) {
    if (response.granted() && response.preVote() == preVote && response.nonce() == state.nonce) {
      suspectByGranter.put(voter, response.suspect());
    }
  }

  /**
   * Repeats the open requests. The timeout does not run until the candidate's own vote is durable.
   */
  void tick() {
    if (state.isHardStateDurable()) {
      timer.tick();
      sendRequests();
    }
  }

  boolean isInFirstTick() {
    return timer.getElapsedTicks() == 0;
  }

  boolean isTimedOut() {
    return timer.isExpired();
  }

  void postponeTimeout() {
    timer.postponeOnce();
  }

  boolean isWon() {
    return state.isHardStateDurable()
        && QuorumRules.isElectionWon(state.log.getMembership(), suspectByGranter);
  }

  List<ReplicaId> getAwaitedVoters() {
    return state.log.getMembership().getElectorate().stream()
        .filter(voter -> !suspectByGranter.containsKey(voter))
        .toList();
  }
}
