package io.cedarline.raft;

/** The role of a replica. Learners are followers that never campaign. */
public enum RoleType {
  /** A suspect replica that neither votes nor acknowledges until its peers report their terms. */
  RECOVERING,
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
