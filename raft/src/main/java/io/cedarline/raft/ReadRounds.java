package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.ReadRequest;
import io.cedarline.raft.RaftMessage.ReadResponse;
import java.util.Map;
import java.util.TreeMap;

/**
 * A leader's ReadIndex batches. One round is in progress at a time; it serves the requests that
 * arrived before it started, and keeps only the latest request of each replica. The node's thread
 * owns it.
 */
final class ReadRounds {
  private final ReplicaState state;
  private final Map<ReplicaId, ReadRequest> waiting = new TreeMap<>();
  private final Map<ReplicaId, ReadRequest> inProgress = new TreeMap<>();
  private long round;
  private long readIndex;
  private long queuedLocalReadId;

  ReadRounds(ReplicaState state) {
    this.state = state;
    queuedLocalReadId = state.reads.getConfirmed().readId();
  }

  long getRound() {
    return round;
  }

  boolean isInProgress() {
    return !inProgress.isEmpty();
  }

  void add(ReplicaId requester, ReadRequest request) {
    waiting.merge(
        requester,
        request,
        (held, added) ->
            held.nonce() == added.nonce() && held.readId() > added.readId() ? held : added);
  }

  /** Starts a round at the commit index if requests wait and none is in progress. */
  boolean tryStartRound() {
    if (state.reads.getLastReadId() > queuedLocalReadId) {
      queuedLocalReadId = state.reads.getLastReadId();
      add(state.id, new ReadRequest(state.getTerm(), state.nonce, queuedLocalReadId));
    }
    if (isInProgress() || waiting.isEmpty()) {
      return false;
    }
    round++;
    readIndex = state.log.getCommitIndex();
    inProgress.putAll(waiting);
    waiting.clear();
    return true;
  }

  /** Answers the round's requests. A majority must have echoed the round. */
  void completeRound() {
    inProgress.forEach(
        (requester, request) -> {
          ConfirmedRead read = new ConfirmedRead(request.readId(), readIndex);
          if (requester.equals(state.id)) {
            state.reads.confirm(read);
          } else {
            state.send(requester, new ReadResponse(state.getTerm(), request.nonce(), read));
          }
        });
    inProgress.clear();
  }
}
