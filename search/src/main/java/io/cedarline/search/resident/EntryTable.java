package io.cedarline.search.resident;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.internal.hppc.BitMixer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which entries stay in memory: those with the shortest mean interval between uses. Unlike
 * a general cache, it tells whether it would keep a value before that is built. Thread-safe; a hit
 * takes no lock. See journal/resident-memory-pressure.md.
 */
final class EntryTable {
  private static final int BYTES_PER_MISS_SLOT = 16_384;
  private static final int SAMPLE_SIZE = 8;

  /** A key displaces only entries with an interval this many times as long as its own. */
  private static final int MIN_INTERVAL_RATIO = 2;

  /** Identifies an entry. */
  record Key(UUID indexUuid, ResidentKey<?> dataKey) {
    /** Records of different types have equal hashes if they hold the same term. */
    int computeMissHash() {
      return 31 * hashCode() + dataKey.getClass().getName().hashCode();
    }

    /** The key with the longest interval is evicted first. */
    double estimateWeightedInterval(long history, long time) {
      return dataKey.getRequiredUseRatio() * UseHistory.estimateInterval(history, time);
    }
  }

  /** An entry with its state in the table. */
  static final class Slot {
    final Key key;
    final CacheEntry entry;

    /** Races between threads only lose uses. */
    private volatile long history;

    /** In {@code slotList}, or -1 after removal. Guarded by the table, as is {@code sizeBytes}. */
    private int listIndex;

    private long sizeBytes;

    private Slot(Key key, CacheEntry entry, long history, int listIndex) {
      this.key = key;
      this.entry = entry;
      this.history = history;
      this.listIndex = listIndex;
    }
  }

  private final AtomicLong searchCount = new AtomicLong();

  /** Written under this, as is {@code sizeBytes}. */
  private final Map<Key, Slot> slots = new ConcurrentHashMap<>();

  private volatile long sizeBytes;
  private volatile long limitBytes;

  /** For sampling. Guarded by this, as is {@code random}. */
  private final List<Slot> slotList = new ArrayList<>();

  private final SplittableRandom random = new SplittableRandom(0);

  /** Keys that missed recently. Races between threads only change what is cached. */
  private final int[] missedHashes;

  private final long[] missHistories;

  EntryTable(long limitBytes) {
    this.limitBytes = limitBytes;
    missedHashes = new int[Math.clamp(limitBytes / BYTES_PER_MISS_SLOT, 1 << 10, 1 << 22)];
    missHistories = new long[missedHashes.length];
  }

  /** Advances the time of all histories, and returns it. */
  long recordSearch() {
    return searchCount.incrementAndGet();
  }

  /** Returns the slot of {@code key} without recording a use. */
  @Nullable Slot findSlot(Key key) {
    return slots.get(key);
  }

  Collection<Slot> listSlots() {
    return slots.values();
  }

  /** Returns the slot of {@code key}, and records a use if there is one. */
  @Nullable Slot useSlot(Key key) {
    Slot slot = slots.get(key);
    if (slot != null) {
      long updated = UseHistory.addUse(slot.history, searchCount.get());
      slot.history = updated;
    }
    return slot;
  }

  /** Returns the {@link UseHistory} of {@code key}, which has no slot, since it last had one. */
  long recordMiss(Key key) {
    int hash = key.computeMissHash();
    int index = getMissIndex(hash);
    long time = searchCount.get();
    long history =
        missedHashes[index] == hash
            ? UseHistory.addUse(missHistories[index], time)
            : UseHistory.create(time);
    missedHashes[index] = hash;
    missHistories[index] = history;
    return history;
  }

  private int getMissIndex(int hash) {
    return Math.floorMod(BitMixer.mix32(hash), missedHashes.length);
  }

  /**
   * Returns whether {@code byteCount} more bytes fit easily. The margin keeps keys that are rarely
   * used out of the space that an eviction has just freed.
   */
  boolean hasFreeSpace(long byteCount) {
    return sizeBytes + byteCount <= limitBytes - limitBytes / 16;
  }

  /** Returns whether {@code key} with {@code history} should displace {@code byteCount} bytes. */
  synchronized boolean isWorthEvicting(Key key, long history, long byteCount) {
    if (isOversized(byteCount) || slotList.isEmpty()) {
      return false;
    }
    long time = searchCount.get();
    Slot victim = sampleVictim();
    return MIN_INTERVAL_RATIO * key.estimateWeightedInterval(history, time)
        < victim.key.estimateWeightedInterval(victim.history, time);
  }

  private boolean isOversized(long byteCount) {
    return byteCount > limitBytes / 2;
  }

  /** Adds {@code entry}, unless {@code key} has one. {@link #updateSize} must follow. */
  synchronized Slot addIfAbsent(Key key, CacheEntry entry, long history) {
    Slot slot = slots.get(key);
    if (slot == null) {
      slot = new Slot(key, entry, history, slotList.size());
      slots.put(key, slot);
      slotList.add(slot);
      // After an eviction, the key must miss as often again.
      int hash = key.computeMissHash();
      missedHashes[getMissIndex(hash)] = ~hash;
    }
    return slot;
  }

  /** Accounts for the values that were loaded into {@code slot} or removed from it. */
  void updateSize(Slot slot) {
    if (slot.entry.hasWeightChanged()) {
      weighSlot(slot);
      evictToLimit();
    }
  }

  private synchronized void weighSlot(Slot slot) {
    if (slot.listIndex >= 0) {
      long weight = slot.entry.weigh(slot.key.dataKey);
      sizeBytes += weight - slot.sizeBytes;
      slot.sizeBytes = weight;
      if (sizeBytes > limitBytes && isOversized(weight)) {
        removeSlot(slot);
      }
    }
  }

  void setLimit(long byteCount) {
    limitBytes = byteCount;
    evictToLimit();
  }

  /** Other threads get the lock between two evictions. */
  private void evictToLimit() {
    while (sizeBytes > limitBytes) {
      synchronized (this) {
        if (sizeBytes > limitBytes) {
          removeSlot(sampleVictim());
        }
      }
    }
  }

  /** Returns the least used of some evenly spaced slots. */
  private synchronized Slot sampleVictim() {
    long time = searchCount.get();
    int start = random.nextInt(slotList.size());
    int sampleSize = Math.min(SAMPLE_SIZE, slotList.size());
    int stride = slotList.size() / sampleSize;
    Slot victim = slotList.get(start);
    for (int i = 1; i < sampleSize; i++) {
      Slot other = slotList.get((start + i * stride) % slotList.size());
      if (other.key.estimateWeightedInterval(other.history, time)
          > victim.key.estimateWeightedInterval(victim.history, time)) {
        victim = other;
      }
    }
    return victim;
  }

  void removeIndex(UUID indexUuid) {
    for (Slot slot : slots.values()) {
      if (slot.key.indexUuid.equals(indexUuid)) {
        removeSlot(slot);
      }
    }
  }

  private synchronized void removeSlot(Slot slot) {
    if (slots.remove(slot.key, slot)) {
      Slot last = slotList.getLast();
      slotList.set(slot.listIndex, last);
      last.listIndex = slot.listIndex;
      slotList.removeLast();
      slot.listIndex = -1;
      sizeBytes -= slot.sizeBytes;
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }
}
