package io.cedarline.replication;

import io.cedarline.common.id.ShardId;

/**
 * Delays a suspect replica that is the only voter of its log. Its disk may date from before the
 * group had other voters, and Raft has no peer to ask. Thread-safe.
 */
@FunctionalInterface
public interface MembershipCheck {
  /** Returns whether an entry after {@code lastIndex} may have added a voter on another node. */
  boolean mayHaveOtherVoters(ShardId shardId, long lastIndex);
}
