package io.cedarline.replication.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import io.cedarline.raft.RaftNode;
import io.cedarline.replication.LogUnavailableException;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.storage.log.GroupLog;
import io.cedarline.storage.log.LogStore;
import io.cedarline.storage.log.LogTrimmedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The operations that a {@link Replica} offers to its state machine. The replica's loop owns it.
 */
final class LocalGroup implements ReplicatedGroup {
  private final Replica replica;
  private final RaftNode raft;
  private final BufferedRaftLog log;
  private final PendingReads reads;
  private final LogRetention retention;
  private final FollowerMonitor followers;
  private final MembershipChanger membershipChanger;
  private final LogStore logStore;

  LocalGroup(
      Replica replica,
      RaftNode raft,
      BufferedRaftLog log,
      PendingReads reads,
      LogRetention retention,
      FollowerMonitor followers,
      MembershipChanger membershipChanger,
      LogStore logStore) {
    this.replica = replica;
    this.raft = raft;
    this.log = log;
    this.reads = reads;
    this.retention = retention;
    this.followers = followers;
    this.membershipChanger = membershipChanger;
    this.logStore = logStore;
  }

  @Override
  public ShardId getShardId() {
    return replica.getShardId();
  }

  @Override
  public ReplicaId getReplicaId() {
    return replica.getReplicaId();
  }

  @Override
  public EventLoop getLoop() {
    return replica.getLoop();
  }

  @Override
  public ReplicaStatus getStatus() {
    return replica.getStatus();
  }

  @Override
  public boolean isLeader() {
    return replica.isLeader();
  }

  @Override
  public boolean canPropose() {
    return isLeader() && raft.canPropose();
  }

  @Override
  public boolean isLogOverloaded() {
    return replica.isLogOverloaded();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public @Nullable NodeId getLeaderHint() {
    ReplicaId leader = getStatus().leader();
    return leader == null ? null : leader.node();
  }

  @Override
  public long propose(byte[] command) {
    if (!canPropose()) {
      throw replica.createNotLeaderException();
    }
    replica.requestFlush();
    return raft.propose(command);
  }

  @Override
  public CompletableFuture<Long> readIndex() {
    if (replica.isStopped()) {
      return CompletableFuture.failedFuture(replica.createNotLeaderException());
    }
    replica.requestFlush();
    return reads.addRead();
  }

  @Override
  public Membership getMembership() {
    return log.getMembership();
  }

  @Override
  public boolean isMembershipChangePending() {
    return log.getMembershipIndex() > replica.getAppliedIndex()
        || log.getMembership().hasPreviousVoters();
  }

  @Override
  public void blockMembershipChanges() {
    membershipChanger.blockChanges();
  }

  @Override
  public void transferLeadership() {
    followers.findSuccessor().ifPresent(replica.getHandle()::transferLeadership);
  }

  @Override
  public long getLowestUsableDiskBytes() {
    return Math.min(logStore.getUsableBytes(), followers.getLowestUsableDiskBytes());
  }

  @Override
  public long getQuorumUsableDiskBytes() {
    return followers.getQuorumUsableDiskBytes();
  }

  @Override
  public long getFirstIndex() {
    return replica.getGroupLog().getFirstIndex();
  }

  @Override
  public List<LogEntry> readCommittedEntries(long fromIndex, long toIndex, int maxBytes) {
    return readLog(fromIndex, log -> log.readEntries(fromIndex, toIndex, maxBytes));
  }

  @Override
  public long measureByteCount(long fromIndex, long toIndex) {
    return readLog(fromIndex, log -> log.measureByteCount(fromIndex, toIndex));
  }

  private <T> T readLog(long fromIndex, Function<GroupLog, T> reader) {
    try {
      return reader.apply(replica.getGroupLog());
    } catch (RuntimeException e) {
      if (!(e instanceof LogTrimmedException)) {
        reportCorruption(e);
      }
      throw new LogUnavailableException(
          "cannot read index " + fromIndex + " of [" + getShardId() + "]", e);
    }
  }

  @Override
  public long getRetainedByteCount(long fromIndex) {
    return replica.getGroupLog().getByteCount(fromIndex);
  }

  @Override
  public void trimPrefix(long index) {
    retention.allowTrim(index);
  }

  @Override
  public void fork(long splitIndex) {
    replica.fork(splitIndex);
  }

  @Override
  public void reportCorruption(Throwable cause) {
    replica.reportCorruption(cause);
  }
}
