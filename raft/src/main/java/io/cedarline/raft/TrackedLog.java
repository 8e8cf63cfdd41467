package io.cedarline.raft;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** A replica's log with its commit index and durable index. The node's thread owns it. */
final class TrackedLog {
  /** An append in progress. A later truncation lowers {@code lastIndex}. */
  private static final class PendingWrite {
    private long lastIndex;

    PendingWrite(long lastIndex) {
      this.lastIndex = lastIndex;
    }
  }

  private final RaftLog storage;
  private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();
  private long commitIndex;
  private long durableIndex;

  TrackedLog(RaftLog storage, long knownCommitIndex) {
    this.storage = storage;
    durableIndex = storage.getLastIndex();
    commitTo(Math.max(knownCommitIndex, storage.getFirstIndex() - 1));
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getLastIndex() {
    return storage.getLastIndex();
  }

  /** Returns the lowest index whose term is known: the one before the first retained entry. */
  long getBaseIndex() {
    return storage.getFirstIndex() - 1;
  }

  LogPosition getPosition(long index) {
    return new LogPosition(storage.getTerm(index), index);
  }

  LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  Membership getMembership() {
    return storage.getMembership();
  }

  boolean isMembershipCommitted() {
    return storage.getMembershipIndex() <= commitIndex;
  }

  List<LogEntry> readEntries(long fromIndex, int maxBytes) {
    return storage.readEntries(fromIndex, maxBytes);
  }

  /** Returns whether the log holds this entry. Trimmed entries are committed, so they match. */
  boolean contains(long term, long index) {
    return index < getBaseIndex() || (index <= getLastIndex() && storage.getTerm(index) == term);
  }

  /**
   * Returns the highest index at which this log could equal a log that has an entry at {@code
   * limit}, or an index below {@link #getBaseIndex} if that index is trimmed.
   */
  long findPossibleMatch(LogPosition limit) {
    long low = getBaseIndex() - 1;
    long high = Math.min(limit.index(), getLastIndex());
    while (low < high) {
      long middle = low + (high - low + 1) / 2;
      if (storage.getTerm(middle) <= limit.term()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns {@code entries} from the first one that this log does not hold. */
  List<LogEntry> selectMissing(List<LogEntry> entries) {
    int offset = 0;
    while (offset < entries.size()
        && contains(entries.get(offset).term(), entries.get(offset).index())) {
      offset++;
    }
    return entries.subList(offset, entries.size());
  }

  /** Appends {@code entries}, replacing any suffix that they overlap. */
  void append(List<LogEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    long keptIndex = entries.getFirst().index() - 1;
    if (keptIndex < commitIndex || keptIndex > getLastIndex()) {
      throw new IllegalStateException(
          "cannot append after index %d: the commit index is %d and the last index is %d"
              .formatted(keptIndex, commitIndex, getLastIndex()));
    }
    if (keptIndex < getLastIndex()) {
      durableIndex = Math.min(durableIndex, keptIndex);
      pendingWrites.forEach(write -> write.lastIndex = Math.min(write.lastIndex, keptIndex));
    }
    pendingWrites.add(new PendingWrite(entries.getLast().index()));
    storage.append(entries, this::completeWrite);
  }

  private void completeWrite() {
    durableIndex = Math.max(durableIndex, pendingWrites.remove().lastIndex);
  }

  void commitTo(long index) {
    if (index > getLastIndex()) {
      throw new IllegalStateException(
          "cannot commit index " + index + " beyond the last index " + getLastIndex());
    }
    commitIndex = Math.max(commitIndex, index);
  }
}
