package io.cedarline.replication.group;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftNode;
import io.cedarline.replication.FollowerStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Derives what a leader needs to know about its followers, once per tick. The loop owns it. */
final class FollowerMonitor {
  /** A follower is current if it holds what was committed one to two such intervals ago. */
  private static final int INTERVAL_TICKS = 10;

  /** Exceeds the time in which a responsive follower reports the end of its log. */
  private static final int MAX_INTERVALS_BEHIND_LOG = 10;

  private final Replica replica;
  private final RaftNode raft;
  private final ReplicaListener listener;
  private final NodeContext context;

  /** For how many intervals each active follower has acknowledged only trimmed entries. */
  private Map<ReplicaId, Integer> intervalsBehindLog = Map.of();

  private long tickCount;
  private long commitIndexAtIntervalStart;
  private long requiredIndex;

  /** Status reports read it on other threads. */
  private volatile long lowestUsableDiskBytes = Long.MAX_VALUE;

  private volatile long quorumUsableDiskBytes;

  FollowerMonitor(NodeContext context, Replica replica, RaftNode raft, ReplicaListener listener) {
    this.context = context;
    quorumUsableDiskBytes = context.logStore().getUsableBytes();
    this.replica = replica;
    this.raft = raft;
    this.listener = listener;
  }

  void tick() {
    boolean isIntervalStart = tickCount++ % INTERVAL_TICKS == 0;
    if (isIntervalStart) {
      requiredIndex = commitIndexAtIntervalStart;
      commitIndexAtIntervalStart = raft.getCommitIndex();
      offerCopies();
    }
    List<Long> usableBytes = new ArrayList<>();
    usableBytes.add(context.logStore().getUsableBytes());
    for (var follower : raft.getFollowerStatuses()) {
      if (follower.active() && replica.getGroup().getMembership().isVoter(follower.replica())) {
        usableBytes.add(listener.getUsableDiskBytes(follower.replica().node()));
      }
    }
    usableBytes.sort(Comparator.reverseOrder());
    int quorumSize = replica.getGroup().getMembership().getQuorumSize();
    lowestUsableDiskBytes = usableBytes.getLast();
    quorumUsableDiskBytes = usableBytes.get(Math.min(quorumSize, usableBytes.size()) - 1);
  }

  /** A follower beyond its {@link FullDiskQuota} rejects nothing, so only its position tells. */
  private void offerCopies() {
    Map<ReplicaId, Integer> counts = new HashMap<>();
    for (var follower : raft.getFollowerStatuses()) {
      if (follower.active() && follower.matchIndex() < replica.getGroupLog().getFirstIndex() - 1) {
        int count = intervalsBehindLog.getOrDefault(follower.replica(), 0) + 1;
        counts.put(follower.replica(), count);
        if (follower.needsCopy() || count > MAX_INTERVALS_BEHIND_LOG) {
          listener.offerCopy(replica, follower.replica());
        }
      }
    }
    intervalsBehindLog = counts;
  }

  long getQuorumUsableDiskBytes() {
    return quorumUsableDiskBytes;
  }

  /** All disks with enough space for client writes count as equal. */
  private long getCappedUsableBytes(FollowerStatus follower) {
    return Math.min(
        listener.getUsableDiskBytes(follower.replicaId().node()),
        context.settings().minUsableDiskBytes());
  }

  boolean hasVoterWithoutSpace() {
    return lowestUsableDiskBytes < context.settings().minUsableDiskBytes();
  }

  long getLowestUsableDiskBytes() {
    return lowestUsableDiskBytes;
  }

  List<FollowerStatus> getStatuses() {
    return raft.getFollowerStatuses().stream()
        .map(
            follower ->
                new FollowerStatus(
                    follower.replica(),
                    follower.matchIndex(),
                    follower.active()
                        && !follower.suspect()
                        && !follower.needsCopy()
                        && follower.matchIndex()
                            >= Math.max(requiredIndex, raft.getTermStartIndex())))
        .toList();
  }

  /** Returns whether {@code member} is this replica or a current follower. */
  boolean isCurrent(ReplicaId member) {
    return member.equals(replica.getReplicaId())
        || getStatuses().stream()
            .anyMatch(status -> status.current() && status.replicaId().equals(member));
  }

  Optional<ReplicaId> findSuccessor() {
    return getStatuses().stream()
        .filter(
            status ->
                status.current() && replica.getGroup().getMembership().isVoter(status.replicaId()))
        .max(
            Comparator.comparingLong(this::getCappedUsableBytes)
                .thenComparingLong(FollowerStatus::matchIndex))
        .map(FollowerStatus::replicaId);
  }
}
