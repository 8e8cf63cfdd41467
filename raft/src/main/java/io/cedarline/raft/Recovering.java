package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.RecoveryRequest;
import io.cedarline.raft.RaftMessage.RecoveryResponse;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * A suspect replica that may have forgotten a term or a vote. It neither votes nor acknowledges
 * until it has moved to a term at least as high as any that it voted or acknowledged in.
 */
final class Recovering implements Role {
  private final ReplicaState state;
  private final Map<ReplicaId, RecoveryResponse> responses = new TreeMap<>();

  /** The members of every membership seen so far; the local one may be out of date. */
  private final Set<ReplicaId> peers = new TreeSet<>();

  /** Such a member never campaigns or votes, and never becomes a voter. */
  private final Set<ReplicaId> searchReplicas = new TreeSet<>();

  private int elapsedTicks;
  private boolean requestsDue = true;

  Recovering(ReplicaState state) {
    this.state = state;
    addMembers(state.log.getMembership());
  }

  static RecoveryResponse createResponse(ReplicaState state, long nonce) {
    return new RecoveryResponse(
        state.getTerm(), nonce, state.log.getLastPosition(), state.log.getMembership());
  }

  @Override
  public RoleType getType() {
    return RoleType.RECOVERING;
  }

  @Override
  public Role handleMessage(ReplicaId sender, RaftMessage message) {
    addPeers(List.of(sender));
    if (message instanceof RecoveryResponse response && response.nonce() == state.nonce) {
      responses.put(sender, response);
      addMembers(response.membership());
    }
    return this;
  }

  private void addMembers(Membership membership) {
    addPeers(membership.getMembers());
    addPeers(membership.previousVoters());
    searchReplicas.addAll(membership.searchReplicas());
  }

  private void addPeers(List<ReplicaId> replicas) {
    for (ReplicaId replica : replicas) {
      if (!replica.equals(state.id) && peers.add(replica)) {
        requestsDue = true;
      }
    }
  }

  @Override
  public Role tick() {
    elapsedTicks++;
    requestsDue = true;
    return this;
  }

  @Override
  public Role flush() {
    boolean mayFinish =
        !state.membershipUnconfirmed || !state.isOnlyElector(findLatestMembership());
    if (mayFinish && responses.size() == peers.size()) {
      return finishRecovery(0);
    }
    if (mayFinish
        && elapsedTicks >= state.config.minElectionTicks()
        && QuorumRules.isRecoveryQuorum(findLatestMembership(), state.id, responses.keySet())) {
      // A peer that has not responded may be a candidate that holds a forgotten vote. Its pre-vote
      // brought a majority to the term before its own, so it is at most one term ahead.
      return finishRecovery(mayHaveVotedForSilentPeer() ? 1 : 0);
    }
    if (requestsDue) {
      requestsDue = false;
      // Peers that have responded are asked again, because their membership may have changed.
      peers.forEach(peer -> state.send(peer, new RecoveryRequest(state.getTerm(), state.nonce)));
    }
    return this;
  }

  private boolean mayHaveVotedForSilentPeer() {
    return !searchReplicas.contains(state.id)
        && peers.stream()
            .anyMatch(peer -> !responses.containsKey(peer) && !searchReplicas.contains(peer));
  }

  /** Returns the membership of the most up-to-date log, among the local one and those reported. */
  private Membership findLatestMembership() {
    return findLatestLog().membership();
  }

  private RecoveryResponse findLatestLog() {
    RecoveryResponse latest = createResponse(state, state.nonce);
    for (RecoveryResponse response : responses.values()) {
      if (response.lastPosition().compareTo(latest.lastPosition()) > 0) {
        latest = response;
      }
    }
    return latest;
  }

  /**
   * An absent search replica may hold entries of any term that a sole voter has forgotten. After a
   * random jump the voter does not reuse that term, so the replica notices the conflict.
   */
  private long computeTermJump(Membership membership) {
    return state.isOnlyElector(membership)
            && !responses.keySet().containsAll(membership.searchReplicas())
        ? Integer.toUnsignedLong(Long.hashCode(state.nonce))
        : 0;
  }

  /** Adopts the highest reported term plus {@code termMargin}, with the vote in it already cast. */
  Role finishRecovery(int termMargin) {
    long highestTerm = state.getTerm();
    for (RecoveryResponse response : responses.values()) {
      highestTerm = Math.max(highestTerm, response.term());
    }
    RecoveryResponse latest = findLatestLog();
    state.otherVotersPosition =
        state.isOnlyElector(latest.membership()) ? null : latest.lastPosition();
    state.recordVote(highestTerm + termMargin + computeTermJump(latest.membership()), state.id);
    return new Follower(state);
  }

  @Override
  public List<ReplicaId> getAwaitedVoters() {
    return findLatestMembership().getElectorate().stream()
        .filter(voter -> !voter.equals(state.id) && !responses.containsKey(voter))
        .toList();
  }
}
