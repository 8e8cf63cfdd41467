package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The behaviour of a replica in one role. Each input method returns the role that follows, which
 * may be {@code this}. The node's thread owns every role.
 */
sealed interface Role permits Recovering, Follower, PreCandidate, Candidate, Leader {
  RoleType getType();

  /** Handles a message of the current term; {@link Recovering} gets messages of any term. */
  Role handleMessage(ReplicaId sender, RaftMessage message);

  Role tick();

  /** Acts on everything that has changed since the last call. */
  Role flush();

  default @Nullable ReplicaId getLeader() {
    return null;
  }

  /** Returns whether a leader was active within the shortest election timeout. */
  default boolean hasActiveLeader() {
    return false;
  }

  /**
   * Keeps this role from starting a pre-vote in the next tick, in which the replica that just got
   * its pre-vote can win. It has effect only once, so that a candidate that cannot win blocks
   * nobody.
   */
  default void postponeCampaign() {}

  /** Returns the voters whose responses this role lacks. */
  default List<ReplicaId> getAwaitedVoters() {
    return List.of();
  }
}
