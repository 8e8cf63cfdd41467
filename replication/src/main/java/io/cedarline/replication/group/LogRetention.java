package io.cedarline.replication.group;

import io.cedarline.raft.FollowerStatus;
import io.cedarline.raft.RaftNode;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Delays the trims that the state machine allows while a copy or a responsive follower still needs
 * the entries. Otherwise a slow copy would be out of date when it ends. The loop owns it.
 */
final class LogRetention {
  private final RaftNode raft;
  private final BufferedRaftLog log;

  /** The entries after each of these indices stay. */
  private final Queue<Long> holds = new PriorityQueue<>();

  private long allowedIndex;

  LogRetention(RaftNode raft, BufferedRaftLog log) {
    this.raft = raft;
    this.log = log;
  }

  void allowTrim(long index) {
    allowedIndex = Math.max(allowedIndex, index);
  }

  void addHold(long index) {
    holds.add(index);
  }

  void removeHold(long index) {
    holds.remove(index);
  }

  void trimLog(long appliedIndex) {
    long index = Math.min(allowedIndex, appliedIndex);
    if (index < log.getFirstIndex()) {
      return;
    }
    if (!holds.isEmpty()) {
      index = Math.min(index, holds.element());
    }
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      if (follower.active() && !follower.needsCopy()) {
        index = Math.min(index, follower.matchIndex());
      }
    }
    if (index >= log.getFirstIndex()) {
      log.trimPrefix(index);
    }
  }
}
