package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/**
 * Shares the dictionaries of one column among the segments of an index. When most terms of a
 * dictionary belong to segments that are gone, new segments get a new one. Thread-safe.
 */
final class TermDictionaries {
  private static final int MIN_REPLACED_SIZE = 4096;

  private final MemoryBudget budget;

  /** Guarded by this, as are the fields of each usage. */
  private @Nullable Usage current;

  /** Written under this. */
  private volatile long acquiredTermCount;

  /** One segment's use of a dictionary, until {@code release} is run. */
  record Lease(TermDictionary dictionary, Runnable release) {}

  private static final class Usage {
    final TermDictionary dictionary;
    long segmentTermCount;

    Usage(TermDictionary dictionary) {
      this.dictionary = dictionary;
    }
  }

  TermDictionaries(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Returns the dictionary for a segment with {@code termCount} terms, one or more. */
  synchronized Lease acquire(long termCount) {
    Usage latest = current;
    boolean usable =
        latest != null
            && latest.dictionary.getSize() <= 2 * latest.segmentTermCount + MIN_REPLACED_SIZE;
    Usage usage = latest != null && usable ? latest : new Usage(new TermDictionary(budget));
    current = usage;
    usage.segmentTermCount += termCount;
    acquiredTermCount += termCount;
    return new Lease(usage.dictionary, () -> release(usage, termCount));
  }

  /** Returns the number of terms in all segments that have ever started to load. */
  long getAcquiredTermCount() {
    return acquiredTermCount;
  }

  private synchronized void release(Usage usage, long termCount) {
    usage.segmentTermCount -= termCount;
    if (usage.segmentTermCount == 0) {
      current = usage.equals(current) ? null : current;
      usage.dictionary.release();
    }
  }
}
