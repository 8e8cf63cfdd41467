package io.cedarline.storage.log;

import io.cedarline.raft.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** Gathers consecutive entries up to a size limit. One thread owns an instance. */
final class EntryCollector {
  private final List<LogEntry> entries = new ArrayList<>();
  private long nextIndex;
  private long remainingBytes;

  /** Accepts at least one entry, whatever {@code maxBytes} is. */
  EntryCollector(long fromIndex, long maxBytes) {
    nextIndex = fromIndex;
    remainingBytes = Math.max(1, maxBytes);
  }

  long getNextIndex() {
    return nextIndex;
  }

  boolean acceptsUpTo(long toIndex) {
    return nextIndex <= toIndex && remainingBytes > 0;
  }

  void add(LogEntry entry) {
    entries.add(entry);
    nextIndex++;
    remainingBytes -= entry.estimateByteCount();
  }

  List<LogEntry> getEntries() {
    return entries;
  }
}
