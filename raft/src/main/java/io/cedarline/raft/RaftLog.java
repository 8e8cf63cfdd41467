package io.cedarline.raft;

import java.util.List;

/**
 * The storage of one replica, implemented by the driver and called on the thread that owns the
 * {@link RaftNode}.
 *
 * <p>A write is visible to reads at once. Writes become durable in the order of the calls. The
 * driver runs each {@code onDurable} callback in that order, on the owning thread, never inside
 * another call to the node, and then calls {@link RaftNode#flush}. The driver may trim committed,
 * durable entries between calls to the node.
 */
public interface RaftLog {
  /** Returns the index of the first retained entry; {@code getLastIndex() + 1} if there is none. */
  long getFirstIndex();

  long getLastIndex();

  /** Returns the term at an index from {@code getFirstIndex() - 1} to the last; 0 at index 0. */
  long getTerm(long index);

  /** Returns the latest membership in the log, committed or not. */
  Membership getMembership();

  /**
   * Returns the index of the entry that holds {@link #getMembership}, or any index below {@link
   * #getFirstIndex} if no retained entry does.
   */
  long getMembershipIndex();

  /**
   * Returns consecutive entries from {@code fromIndex}: at least one, and about {@code maxBytes} at
   * most. If they are not in memory, returns an empty list; the driver then loads them in the
   * background and calls {@link RaftNode#flush}.
   */
  List<LogEntry> readEntries(long fromIndex, int maxBytes);

  /** Appends consecutive entries, replacing any entries at or after the first one's index. */
  void append(List<LogEntry> entries, Runnable onDurable);

  void saveHardState(HardState state, Runnable onDurable);
}
