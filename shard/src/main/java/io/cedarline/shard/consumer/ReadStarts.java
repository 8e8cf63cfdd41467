package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The committed positions from which pull clients started whose first read did not reach the shard.
 * Their cursors lack a position for it, and must start there again after a later commit.
 *
 * @param entries in ascending order of their ids. If there are over {@link #MIN_CAPACITY}, the
 *     first summarizes all evicted entries: it has their highest id, or 0, and their lowest
 *     positions.
 */
public record ReadStarts(List<Entry> entries) {
  public static final ReadStarts EMPTY = new ReadStarts(List.of());

  /** How many starts a shard retains for a consumer without slices. */
  public static final int MIN_CAPACITY = 64;

  private static final int MAX_SLICE_COUNT = 1024;
  private static final int RANDOM_BIT_COUNT = 16;

  /** {@code firstReadId} is in the client's cursors. */
  public record Entry(long firstReadId, RangePositions positions) {}

  public static ReadStarts read(BinaryReader input) {
    return new ReadStarts(input.readList(in -> new Entry(in.readLong(), RangePositions.read(in))));
  }

  public void write(BinaryWriter output) {
    output.writeList(
        entries, (entry, out) -> entry.positions.write(out.writeLong(entry.firstReadId)));
  }

  /**
   * Returns a positive id that rises with {@code epochMillis}, so that old reads are evicted first.
   */
  public static long generateId(long epochMillis, RandomGenerator random) {
    return (epochMillis << RANDOM_BIT_COUNT) + random.nextLong(1, 1L << RANDOM_BIT_COUNT);
  }

  /** Returns a capacity with one more start for each other slice like {@code slice} in a shard. */
  public static int computeCapacity(HashRange shardRange, HashRange slice) {
    long sliceCount = Math.ceilDiv(shardRange.size(), slice.size());
    return MIN_CAPACITY + Math.clamp(sliceCount, 1, MAX_SLICE_COUNT) - 1;
  }

  /** Returns whether {@link #findPositions} has only a lower bound for {@code firstReadId}. */
  public boolean isEvicted(long firstReadId) {
    return entries.size() > MIN_CAPACITY
        && firstReadId > 0
        && firstReadId <= entries.getFirst().firstReadId;
  }

  /** The result has a gap wherever no start was recorded for {@code firstReadId}. */
  public RangePositions findPositions(long firstReadId) {
    if (isEvicted(firstReadId)) {
      return entries.getFirst().positions;
    }
    return entries.stream()
        .filter(entry -> entry.firstReadId == firstReadId)
        .map(Entry::positions)
        .findFirst()
        .orElse(RangePositions.EMPTY);
  }

  /**
   * Adds those {@code positions} that {@code firstReadId} lacks. Above {@code capacity}, it evicts
   * the lowest id.
   */
  ReadStarts addPositions(long firstReadId, RangePositions positions, int capacity) {
    List<Entry> updated = new ArrayList<>(entries);
    // The summary must remain the first entry.
    long entryId = isEvicted(firstReadId) ? entries.getFirst().firstReadId : firstReadId;
    updated.removeIf(entry -> entry.firstReadId == entryId);
    updated.add(new Entry(entryId, findPositions(firstReadId).fillGaps(positions)));
    updated.sort(Comparator.comparingLong(Entry::firstReadId));
    if (capacity > MIN_CAPACITY
        && entries.size() <= MIN_CAPACITY
        && updated.size() > MIN_CAPACITY) {
      updated.addFirst(new Entry(0, RangePositions.EMPTY));
    }
    if (updated.size() > Math.max(capacity + 1, entries.size())) {
      RangePositions evicted = updated.removeFirst().positions;
      Entry next = updated.getFirst();
      updated.set(0, new Entry(next.firstReadId, next.positions.mergeByMinimum(evicted)));
    }
    return new ReadStarts(List.copyOf(updated));
  }
}
