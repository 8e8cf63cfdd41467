package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;
import java.util.ArrayList;
import java.util.List;

/**
 * The committed positions from which pull clients started whose first read did not reach the shard.
 * Their cursors lack a position for it, and must start there again after a later commit.
 *
 * @param entries the most recent last
 */
public record ReadStarts(List<Entry> entries) {
  public static final ReadStarts EMPTY = new ReadStarts(List.of());

  private static final int MAX_ENTRY_COUNT = 64;

  /** {@code firstReadId} is in the client's cursors. */
  public record Entry(long firstReadId, RangePositions positions) {}

  public static ReadStarts read(BinaryReader input) {
    return new ReadStarts(input.readList(in -> new Entry(in.readLong(), RangePositions.read(in))));
  }

  public void write(BinaryWriter output) {
    output.writeList(
        entries, (entry, out) -> entry.positions.write(out.writeLong(entry.firstReadId)));
  }

  /** Returns empty positions for an unknown {@code firstReadId}. */
  public RangePositions findPositions(long firstReadId) {
    return entries.stream()
        .filter(entry -> entry.firstReadId == firstReadId)
        .map(Entry::positions)
        .findFirst()
        .orElse(RangePositions.EMPTY);
  }

  /**
   * Adds those {@code positions} that {@code firstReadId} lacks, and may evict the oldest entry.
   */
  ReadStarts addPositions(long firstReadId, RangePositions positions) {
    List<Entry> updated = new ArrayList<>(entries);
    updated.removeIf(entry -> entry.firstReadId == firstReadId);
    updated.add(new Entry(firstReadId, findPositions(firstReadId).fillGaps(positions)));
    if (updated.size() > MAX_ENTRY_COUNT) {
      updated.removeFirst();
    }
    return new ReadStarts(List.copyOf(updated));
  }
}
