package io.cedarline.storage.log;

import io.cedarline.raft.LogEntry;
import io.cedarline.storage.log.SegmentFile.Content;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries that never change: the older ones in a file, the newer ones in memory. A
 * group that replaces a suffix starts a new segment, so several groups and exports can share one.
 *
 * <p>The state is guarded by {@code this}, which is never held during I/O. Only the checkpoint
 * thread calls {@link #flush} and {@link #delete}.
 */
final class Segment {
  /** Every flush rewrites the block index, which would dominate the file of a slow group. */
  private static final int MAX_FLUSH_COUNT = 256;

  private final SegmentFile file;
  private final long id;
  private final long firstIndex;
  private Content content;

  /** Ends at {@code lastIndex}, and includes all entries that are not in the file. */
  private List<LogEntry> cachedEntries = new ArrayList<>();

  private long lastIndex;
  private long byteCount;
  private int flushCount;
  private boolean sealed;
  private boolean deleted;

  Segment(SegmentFile file, SegmentInfo info) {
    this.file = file;
    id = info.id();
    firstIndex = info.firstIndex();
    content = new Content(info, List.of());
    lastIndex = info.lastIndex();
    byteCount = info.fileBytes();
  }

  SegmentFile getFile() {
    return file;
  }

  long getId() {
    return id;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  synchronized SegmentInfo getInfo() {
    return content.info();
  }

  synchronized long getLastIndex() {
    return lastIndex;
  }

  /** Appends {@code entry} unless the segment is sealed or full. A refusal seals the segment. */
  synchronized boolean tryAppend(LogEntry entry, long segmentBytes) {
    sealed |= byteCount >= segmentBytes || flushCount >= MAX_FLUSH_COUNT;
    if (sealed) {
      return false;
    }
    cachedEntries.add(entry);
    lastIndex++;
    byteCount += entry.estimateByteCount();
    return true;
  }

  synchronized void seal() {
    sealed = true;
  }

  /** Returns whether the file holds all entries and will never be written again. */
  synchronized boolean isFinal() {
    return sealed && content.info().lastIndex() == lastIndex;
  }

  synchronized boolean isDeleted() {
    return deleted;
  }

  /** Assumes that all entries have the same size. */
  synchronized long estimateByteCount(long fromIndex, long toIndex) {
    return byteCount * (toIndex - fromIndex + 1) / Math.max(1, lastIndex - firstIndex + 1);
  }

  /** Returns the size of the entries from {@code fromIndex} to {@code toIndex}. May block. */
  long measureByteCount(long fromIndex, long toIndex) {
    long cachedByteCount = 0;
    long lastFileIndex;
    SegmentInfo info;
    synchronized (this) {
      if (fromIndex == firstIndex && toIndex == lastIndex) {
        return byteCount;
      }
      long firstCachedIndex = getFirstCachedIndex();
      for (long index = Math.max(fromIndex, firstCachedIndex); index <= toIndex; index++) {
        cachedByteCount += cachedEntries.get((int) (index - firstCachedIndex)).estimateByteCount();
      }
      lastFileIndex = Math.min(toIndex, firstCachedIndex - 1);
      info = content.info();
    }
    return fromIndex > lastFileIndex
        ? cachedByteCount
        : cachedByteCount + file.measureByteCount(info, fromIndex, lastFileIndex);
  }

  private long getFirstCachedIndex() {
    return lastIndex - cachedEntries.size() + 1;
  }

  /** Gives {@code collector} its next entries up to {@code toIndex}, if they are in memory. */
  synchronized boolean tryReadCached(long toIndex, EntryCollector collector) {
    long firstCachedIndex = getFirstCachedIndex();
    if (collector.getNextIndex() < firstCachedIndex) {
      return false;
    }
    while (collector.acceptsUpTo(toIndex)) {
      collector.add(cachedEntries.get((int) (collector.getNextIndex() - firstCachedIndex)));
    }
    return true;
  }

  /** Gives {@code collector} its next entries up to {@code toIndex}. May block. */
  void read(long toIndex, EntryCollector collector) {
    while (collector.acceptsUpTo(toIndex) && !tryReadCached(toIndex, collector)) {
      SegmentInfo info = getInfo();
      file.read(info, Math.min(toIndex, info.lastIndex()), collector);
    }
  }

  /** Writes and syncs the entries that the file lacks. */
  void flush(int blockBytes) {
    Content oldContent;
    List<LogEntry> entries;
    synchronized (this) {
      oldContent = content;
      int unflushedCount = (int) (lastIndex - content.info().lastIndex());
      if (deleted || unflushedCount == 0) {
        return;
      }
      int size = cachedEntries.size();
      entries = List.copyOf(cachedEntries.subList(size - unflushedCount, size));
    }
    Content newContent = file.append(oldContent, entries, blockBytes);
    synchronized (this) {
      content = newContent;
      flushCount++;
    }
  }

  /**
   * Drops entries up to {@code durableIndex} from memory, except the newest {@code tailBytes}. They
   * must be in the file.
   */
  synchronized void evict(long durableIndex, long tailBytes) {
    int evictedCount = (int) Math.max(0, durableIndex - getFirstCachedIndex() + 1);
    long remainingBytes = tailBytes;
    while (evictedCount > 0) {
      remainingBytes -= cachedEntries.get(evictedCount - 1).estimateByteCount();
      if (remainingBytes < 0) {
        break;
      }
      evictedCount--;
    }
    if (evictedCount > 0) {
      cachedEntries = new ArrayList<>(cachedEntries.subList(evictedCount, cachedEntries.size()));
    }
    if (isFinal() && !content.blocks().isEmpty()) {
      content = new Content(content.info(), List.of());
    }
  }

  void delete() {
    synchronized (this) {
      deleted = true;
    }
    file.disk().delete(file.path());
  }
}
