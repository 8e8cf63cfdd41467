package io.cedarline.replication.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;

/** What a replica needs from its host. Every method is called on the replica's loop. */
public interface ReplicaListener {
  /** The state, leader, applied membership or suspect flag of a replica has changed. */
  void onStatusChange();

  /** {@code parent} has applied its split entry and stopped. */
  void onSplit(Replica parent, long splitIndex, HardState childHardState, boolean wasLeader);

  /** {@code replica} has stopped for lack of disk space. Its data is intact. */
  void onDiskFull(Replica replica);

  /** {@code replica} has failed on a read error, which may be transient. */
  void onUnreadableData(Replica replica);

  /** {@code follower} lacks entries that {@code leader} has trimmed. */
  void offerCopy(Replica leader, ReplicaId follower);

  /** See {@link io.cedarline.replication.MembershipCheck}. */
  boolean mayHaveOtherVoters(ShardId shardId, long lastIndex);

  /** Returns what {@code node} last reported, or {@code Long.MAX_VALUE}. */
  long getUsableDiskBytes(NodeId node);
}
