package io.cedarline.replication;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of a group, as its {@link StateMachine} sees it. Call every method on {@link
 * #getLoop}, unless it says "any thread". No method calls back into the state machine before it
 * returns. A replica that has stopped behaves like a follower without a leader.
 */
public interface ReplicatedGroup {
  /** Any thread. */
  ShardId getShardId();

  /** Any thread. */
  ReplicaId getReplicaId();

  /** Any thread. The children of a split keep their parent's loop. */
  EventLoop getLoop();

  /** Any thread. Returns a snapshot that is at most one tick old. */
  ReplicaStatus getStatus();

  /** Returns true between {@link StateMachine#onLeaderStart} and the loss of leadership. */
  boolean isLeader();

  /** Returns whether {@link #propose} succeeds: the replica leads, and no transfer is pending. */
  boolean canPropose();

  /** Returns whether the node's log is behind, so that proposals that can wait should. */
  boolean isLogOverloaded();

  long getTerm();

  /** Any thread. Returns the node that probably leads the group. */
  @Nullable NodeId getLeaderHint();

  /**
   * Appends a command in the current term, and returns its index. All proposals of one loop turn
   * share one log write and one message per peer. The command is committed only if {@link
   * StateMachine#apply} later delivers an entry with this index and this term.
   *
   * @throws NotLeaderException if {@link #canPropose} is false
   */
  long propose(byte[] command);

  /**
   * Returns a future that completes on the loop, with the read index, once this replica has applied
   * every entry that was committed before the call. It works on any replica. It fails with {@link
   * NotLeaderException} if no quorum confirms a leader in time, or if the replica stops or splits.
   */
  CompletableFuture<Long> readIndex();

  /** Returns the latest membership in the log, which may be uncommitted. */
  Membership getMembership();

  /** Returns whether the log holds a membership change that is not applied yet. */
  boolean isMembershipChangePending();

  /** Refuses membership changes until this term's leadership ends. Call it to propose a split. */
  void blockMembershipChanges();

  /** Starts to transfer leadership to the most current other voter. Does nothing if none exists. */
  void transferLeadership();

  /**
   * Returns the lowest usable disk space that a reachable voter, this one included, reports. Any
   * thread may call this.
   */
  long getLowestUsableDiskBytes();

  /**
   * Returns the usable disk space that each voter of some reachable quorum has. A replica that does
   * not lead returns its own. Any thread may call this.
   */
  long getQuorumUsableDiskBytes();

  /** Any thread. Returns the index of the first retained entry. */
  long getFirstIndex();

  /**
   * Any thread, but it may read files, so not on a loop. Returns consecutive entries from {@code
   * fromIndex} to at most {@code toIndex} (inclusive, and not above the applied index): at least
   * one, and no more once they exceed {@code maxBytes}.
   *
   * @throws LogUnavailableException if {@code fromIndex} was trimmed, or the replica has stopped
   */
  List<LogEntry> readCommittedEntries(long fromIndex, long toIndex, int maxBytes);

  /** Returns the approximate size of the retained entries from {@code fromIndex} on. */
  long getRetainedByteCount(long fromIndex);

  /**
   * Returns the size of the retained entries from {@code fromIndex} to {@code toIndex}, inclusive,
   * with each entry at its own size. It blocks and fails as {@link #readCommittedEntries} does.
   */
  long measureByteCount(long fromIndex, long toIndex);

  /**
   * Allows the log to drop the entries up to {@code index} (inclusive). The caller guarantees that
   * neither recovery nor a consumer needs them. The log may keep them longer.
   */
  void trimPrefix(long index);

  /**
   * Splits the group. Call it from {@link StateMachine#apply}, at the split entry, and apply
   * nothing more. The host then closes this state machine, forks the log and opens both children. A
   * child that replays an ancestor's split entry must not call it.
   */
  void fork(long splitIndex);

  /**
   * Any thread. Stops the replica, which then has the state {@link ReplicaState#FAILED}. Its data
   * stays until the rest of the group has removed it; it is then rebuilt under a new identity.
   */
  void reportCorruption(Throwable cause);
}
