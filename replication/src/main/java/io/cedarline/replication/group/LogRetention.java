package io.cedarline.replication.group;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.FollowerStatus;
import io.cedarline.raft.RaftNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Delays the trims that the state machine allows while a copy or a responsive follower still needs
 * the entries. Otherwise a slow copy would be out of date when it ends. The loop owns it.
 */
final class LogRetention {
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(30);

  /** A follower's progress at the end of a period, and whether the log stays for it in the next. */
  private record Observation(long matchIndex, long lag, boolean retained) {}

  private final NodeContext context;
  private final RaftNode raft;
  private final BufferedRaftLog log;

  /** The entries after each of these indices stay. */
  private final Queue<Long> holds = new PriorityQueue<>();

  private long allowedIndex;
  private Map<ReplicaId, Observation> observations = Map.of();
  private long observationNanos;

  LogRetention(NodeContext context, RaftNode raft, BufferedRaftLog log) {
    this.context = context;
    observationNanos = context.runtime().getClock().getNanoTime();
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

  /**
   * A follower that answers but stores nothing, or that falls behind while this disk is low, must
   * not fill the disk. One that catches up is never given up, or its copy would repeat forever.
   */
  private void observeFollowers() {
    boolean isDiskLow =
        context.logStore().getUsableBytes() / 2 < context.settings().minUsableDiskBytes();
    Map<ReplicaId, Observation> next = new HashMap<>();
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      if (follower.active() && !follower.needsCopy()) {
        long lag = log.getLastIndex() - follower.matchIndex();
        Observation last = observations.get(follower.replica());
        boolean retained =
            last == null
                || last.lag == 0
                || (follower.matchIndex() != last.matchIndex && !(isDiskLow && lag > last.lag));
        next.put(follower.replica(), new Observation(follower.matchIndex(), lag, retained));
      }
    }
    observations = next;
  }

  void trimLog(long appliedIndex) {
    long nowNanos = context.runtime().getClock().getNanoTime();
    if (nowNanos - observationNanos >= OBSERVATION_PERIOD.toNanos()) {
      observationNanos = nowNanos;
      observeFollowers();
    }
    long index = Math.min(allowedIndex, appliedIndex);
    if (index < log.getFirstIndex()) {
      return;
    }
    if (!holds.isEmpty()) {
      index = Math.min(index, holds.element());
    }
    for (FollowerStatus follower : raft.getFollowerStatuses()) {
      Observation observation = observations.get(follower.replica());
      if (follower.active()
          && !follower.needsCopy()
          && (observation == null || observation.retained)) {
        index = Math.min(index, follower.matchIndex());
      }
    }
    if (index >= log.getFirstIndex()) {
      log.trimPrefix(index);
    }
  }
}
