package io.cedarline.storage.log;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The log of one replica. One thread changes it, and any thread may read it. Only {@link
 * #readEntries} blocks. After its group is deleted, forked or replaced, the log is closed: changes
 * throw {@link IllegalStateException}, and reads work for as long as the files remain.
 */
public interface GroupLog {
  ShardId getShardId();

  ReplicaId getReplicaId();

  /**
   * Returns whether recovery found that durable data of this group is lost. The group stays corrupt
   * across restarts, refuses changes, and can only be deleted or replaced.
   */
  boolean isCorrupt();

  HardState getHardState();

  /** Returns the index of the first retained entry; {@code getLastIndex() + 1} if there is none. */
  long getFirstIndex();

  long getLastIndex();

  /** Returns the term of an index from {@code getFirstIndex() - 1} to the last; 0 for index 0. */
  long getTerm(long index);

  /**
   * Returns a copy of the memberships by the index at which each took effect. The first key is
   * below {@link #getFirstIndex}; every other key is the index of a retained entry.
   */
  NavigableMap<Long, Membership> getMemberships();

  /** Returns the index of the entry that split {@code ancestor}, if this log descends from it. */
  OptionalLong findSplitIndex(ShardId ancestor);

  /** Returns the index of the entry that created this group by a split, or 0. It is committed. */
  long getLastSplitIndex();

  /**
   * Stores a hard state and entries atomically. The entries have consecutive indices, start between
   * {@code getFirstIndex()} and {@code getLastIndex() + 1}, and replace all entries from there on.
   *
   * @param hardState the new hard state, or null to keep it
   * @param onDurable runs on the log thread, in call order, once this and all earlier changes are
   *     durable
   */
  void append(@Nullable HardState hardState, List<LogEntry> entries, Runnable onDurable);

  /**
   * Returns entries from {@code fromIndex} to {@code toIndex}, both inclusive, reading files if
   * needed. It stops at the last index and with the entry that reaches {@code maxBytes}. Threads
   * other than the writer may read only committed entries.
   *
   * @throws LogTrimmedException if {@code fromIndex} is below the first index
   * @throws io.cedarline.common.codec.CorruptDataException if a segment file is damaged
   */
  List<LogEntry> readEntries(long fromIndex, long toIndex, long maxBytes);

  /**
   * Returns the prefix of the result of {@link #readEntries} that is in memory, which may be empty.
   * Entries that are not yet durable are always in memory.
   */
  List<LogEntry> readCachedEntries(long fromIndex, long toIndex, long maxBytes);

  /** Returns an estimate of the size of the retained entries from {@code fromIndex} on. */
  long getByteCount(long fromIndex);

  /**
   * Returns the size of the retained entries from {@code fromIndex} to {@code toIndex}, inclusive.
   * Unlike {@link #getByteCount}, which can be wrong by a segment, it counts each entry at its own
   * size. It blocks and fails as {@link #readEntries} does.
   */
  long measureByteCount(long fromIndex, long toIndex);

  /**
   * Drops the entries below {@code newFirstIndex}, which is at most {@code getLastIndex() + 1}. It
   * has no effect if they are already dropped. Files are deleted once the trim is durable.
   */
  void trimPrefix(long newFirstIndex);

  /**
   * Writes the entries that are retained now, up to and including {@code lastIndex}, as files
   * directly in {@code directory}, in the background. Later trims do not affect it. The future
   * fails with {@link io.cedarline.common.codec.CorruptDataException} if this log is damaged.
   */
  CompletableFuture<Void> export(long lastIndex, Path directory);
}
