package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The committed positions from which pull clients started whose first read did not reach the shard.
 * Their cursors lack a position for it, and must start there again after a later commit.
 *
 * @param entries in ascending order of their ids. If there are over {@link #MAX_ENTRY_COUNT}, the
 *     first summarizes all evicted entries: it has their highest id and their lowest positions.
 */
public record ReadStarts(List<Entry> entries) {
  public static final ReadStarts EMPTY = new ReadStarts(List.of());

  private static final int MAX_ENTRY_COUNT = 64;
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

  /** Returns whether {@link #findPositions} has only a lower bound for {@code firstReadId}. */
  public boolean isEvicted(long firstReadId) {
    return entries.size() > MAX_ENTRY_COUNT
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

  /** Adds those {@code positions} that {@code firstReadId} lacks, and may evict the lowest id. */
  ReadStarts addPositions(long firstReadId, RangePositions positions) {
    List<Entry> updated = new ArrayList<>(entries);
    updated.removeIf(entry -> entry.firstReadId == firstReadId);
    updated.add(new Entry(firstReadId, findPositions(firstReadId).fillGaps(positions)));
    updated.sort(Comparator.comparingLong(Entry::firstReadId));
    if (updated.size() > MAX_ENTRY_COUNT + 1) {
      RangePositions evicted = updated.removeFirst().positions;
      Entry next = updated.getFirst();
      updated.set(0, new Entry(next.firstReadId, next.positions.mergeByMinimum(evicted)));
    }
    return new ReadStarts(List.copyOf(updated));
  }
}
