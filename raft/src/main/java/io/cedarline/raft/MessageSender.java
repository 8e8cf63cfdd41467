package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;

/** Carries messages to other replicas. It may lose, delay, duplicate or reorder them. */
@FunctionalInterface
public interface MessageSender {
  /**
   * Sends {@code message} without calling back into the node. The driver must deliver it only to
   * the replica with exactly the id {@code target}.
   */
  void send(ReplicaId target, RaftMessage message);
}
