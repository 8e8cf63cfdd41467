package io.cedarline.replication.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.raft.RaftNode;
import io.cedarline.raft.RoleType;
import io.cedarline.replication.ReadIndexAge;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * When each follower last asked this leader for a ReadIndex. A request that an earlier leader
 * granted, also in the parent of a split, was confirmed by a quorum before this leader's election,
 * so the start of the leadership bounds those. The loop owns it.
 */
final class ReadIndexHistory {
  private final RaftNode raft;
  private final Clock clock;
  private final Map<NodeId, Long> requestNanosByNode = new HashMap<>();
  private long leaderTerm = -1;
  private long leaderStartNanos;

  ReadIndexHistory(RaftNode raft, Clock clock) {
    this.raft = raft;
    this.clock = clock;
  }

  /** A late call only makes the ages smaller, which is safe. */
  void observeLeadership() {
    if (raft.getRole() == RoleType.LEADER && raft.getTerm() != leaderTerm) {
      leaderTerm = raft.getTerm();
      leaderStartNanos = clock.getNanoTime();
      requestNanosByNode.clear();
    }
  }

  void recordRequest(NodeId follower) {
    requestNanosByNode.put(follower, clock.getNanoTime());
  }

  /** Only a leader may call it. */
  ReadIndexAge measureAge(NodeId follower) {
    observeLeadership();
    long requestNanos = requestNanosByNode.getOrDefault(follower, leaderStartNanos);
    return new ReadIndexAge(follower, Duration.ofNanos(clock.getNanoTime() - requestNanos));
  }
}
