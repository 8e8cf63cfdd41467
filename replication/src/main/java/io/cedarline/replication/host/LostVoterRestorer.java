package io.cedarline.replication.host;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.replication.group.NodeContext;
import io.cedarline.replication.host.HostProtocol.SolePeerRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Restores one of two voters after the loss of its disk. The other voter alone cannot admit a new
 * identity, but it holds every committed entry and knows every term that had a leader. The member
 * therefore returns under its old identity, as a suspect whose disk was rolled back to before its
 * creation. The same applies to the set of two in a joint membership, where the suspect also needs
 * the answer of the third voter. It runs on the control loop.
 */
record LostVoterRestorer(
    NodeContext context, EventLoop controlLoop, ReplicaTable table, ReplicaLifecycle lifecycle) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** See {@code ReplicationHost.restoreLostVoter}. */
  CompletableFuture<Void> restoreVoter(ShardId shardId, ReplicaId voter, NodeId peer) {
    if (!lifecycle.canCreateMember(shardId, voter)) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .transport()
        .request(peer, HostProtocol.CONFIRM_SOLE_PEER, new SolePeerRequest(shardId, voter), TIMEOUT)
        .thenComposeAsync(
            confirmed ->
                confirmed
                    ? lifecycle.createVacantMember(shardId, voter, /* suspect= */ true)
                    : CompletableFuture.completedFuture(null),
            controlLoop);
  }

  CompletableFuture<Boolean> confirmSolePeer(SolePeerRequest request) {
    return table
        .requireReplica(request.shardId())
        .getHandle()
        .isIntactSolePeerOf(request.lostVoter());
  }
}
