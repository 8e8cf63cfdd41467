package io.cedarline.replication;

/** What a local replica is doing. The wire format uses the ordinals, so only append to the list. */
public enum ReplicaState {
  /** Its state machine is opening. */
  OPENING,
  /** It has no data, and receives or waits for a copy. */
  COPYING,
  /** It follows a leader or looks for one, as a voter or as a learner. */
  FOLLOWER,
  /** It leads, and has applied the first entry of its term. */
  LEADER,
  /** It stopped, because its log or its state is corrupt or an apply failed. */
  FAILED
}
