package io.cedarline.replication.host;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.group.Envelope;
import io.cedarline.replication.group.Replica;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The ownership of one range by one local member. Any thread may read the identity, the replica and
 * the status; the control loop owns the rest.
 */
final class ReplicaSlot {
  private static final int MAX_DEFERRED_MESSAGE_COUNT = 16;

  record InboundMessage(NodeId sender, Envelope envelope) {}

  final ShardId shardId;
  final ReplicaId replicaId;

  /** Null if the member has no usable log. */
  final @Nullable Replica replica;

  private final ReplicaState stateWithoutReplica;
  private final Queue<InboundMessage> deferredMessages = new ArrayDeque<>();

  /** Whether a copy is replacing the data of {@link #replica}, whose last status is then stale. */
  volatile boolean installingCopy;

  /** Whether an operation has claimed the slot. The operation ends by replacing the slot. */
  boolean claimed;

  /** The running deletion, which a repeated request joins. */
  @Nullable CompletableFuture<Void> deletion;

  /** Whether the log is being completed up to its split entry, or already holds it. */
  boolean splitFetchStarted;

  /** The number of those fetches whose response did not arrive in time. */
  int splitFetchTimeoutCount;

  private ReplicaSlot(
      ShardId shardId,
      ReplicaId replicaId,
      @Nullable Replica replica,
      ReplicaState stateWithoutReplica) {
    this.shardId = shardId;
    this.replicaId = replicaId;
    this.replica = replica;
    this.stateWithoutReplica = stateWithoutReplica;
  }

  static ReplicaSlot ofReplica(Replica replica) {
    return new ReplicaSlot(
        replica.getShardId(), replica.getReplicaId(), replica, ReplicaState.OPENING);
  }

  static ReplicaSlot ofInactive(ShardId shardId, ReplicaId replicaId, ReplicaState state) {
    return new ReplicaSlot(shardId, replicaId, null, state);
  }

  ReplicaStatus getStatus() {
    if (installingCopy) {
      return ReplicaStatus.ofInactive(shardId, replicaId, ReplicaState.COPYING);
    }
    return replica != null
        ? replica.getStatus()
        : ReplicaStatus.ofInactive(shardId, replicaId, stateWithoutReplica);
  }

  CompletableFuture<Void> stopReplica() {
    return replica != null ? replica.stop() : CompletableFuture.completedFuture(null);
  }

  /** Keeps the latest messages for descendants, to deliver them right after the local split. */
  void deferMessage(InboundMessage message) {
    if (deferredMessages.size() == MAX_DEFERRED_MESSAGE_COUNT) {
      deferredMessages.remove();
    }
    deferredMessages.add(message);
  }

  List<InboundMessage> getDeferredMessages() {
    return List.copyOf(deferredMessages);
  }
}
