package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** The codes of a list of documents. */
public final class KeywordRows implements RowLayout {
  private static final int RUN_LENGTH = 256;

  private final PackedArray codes;
  private final int @Nullable [] offsets;
  private final int[] rows;

  KeywordRows(PackedArray codes, int @Nullable [] offsets, int[] rows) {
    this.codes = codes;
    this.offsets = offsets;
    this.rows = rows;
  }

  @Override
  public int @Nullable [] offsets() {
    return offsets;
  }

  @Override
  public int[] rows() {
    return rows;
  }

  public int getCode(int position) {
    return (int) codes.get(position);
  }

  /** Replaces the first {@code count} of {@code positions} with the codes there. */
  public void replaceWithCodes(int[] positions, int count) {
    codes.readInts(positions, 0, count, positions);
  }

  /** Increments {@code counts} at each code of the first {@code count} documents of the list. */
  public void countCodes(int count, int[] counts) {
    // Reading a run before counting it lets the cache misses overlap.
    int[] run = new int[Math.min(RUN_LENGTH, count)];
    int[] positions = offsets == null ? run : new int[run.length];
    int[] ends = offsets == null ? run : new int[run.length];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - start);
      if (offsets == null) {
        countRun(rows, start, length, run, counts);
        continue;
      }
      for (int i = 0; i < length; i++) {
        positions[i] = offsets[rows[start + i]] - 1;
        ends[i] = offsets[rows[start + i] + 1];
      }
      // Counts all first values, then all second values, and so on, without a loop per document.
      for (int listCount = advanceLists(positions, ends, length);
          listCount > 0;
          listCount = advanceLists(positions, ends, listCount)) {
        countRun(positions, 0, listCount, run, counts);
      }
    }
  }

  private void countRun(int[] positions, int start, int length, int[] run, int[] counts) {
    codes.readInts(positions, start, length, run);
    for (int i = 0; i < length; i++) {
      counts[run[i]]++;
    }
  }

  /** Increments each position, removes the lists that have ended, and returns how many remain. */
  private static int advanceLists(int[] positions, int[] ends, int listCount) {
    int remainingCount = 0;
    for (int i = 0; i < listCount; i++) {
      int position = positions[i] + 1;
      int end = ends[i];
      positions[remainingCount] = position;
      ends[remainingCount] = end;
      remainingCount += (position - end) >>> 31;
    }
    return remainingCount;
  }
}
