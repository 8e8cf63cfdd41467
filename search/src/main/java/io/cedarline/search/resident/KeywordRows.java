package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** The codes of a list of documents. */
public final class KeywordRows implements RowLayout {
  private static final int RUN_LENGTH = 256;
  private static final int LEADING_VALUE_COUNT = 8;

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
    if (offsets != null) {
      countLists(offsets, count, counts);
      return;
    }
    int[] run = new int[Math.min(RUN_LENGTH, count)];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      countRun(rows, start, Math.min(RUN_LENGTH, count - start), run, counts);
    }
  }

  private void countLists(int[] offsets, int count, int[] counts) {
    int[] starts = new int[Math.min(RUN_LENGTH, count)];
    int[] ends = new int[starts.length];
    int[] positions = new int[LEADING_VALUE_COUNT * starts.length];
    for (int first = 0; first < count; first += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - first);
      for (int i = 0; i < length; i++) {
        int row = rows[first + i];
        starts[i] = offsets[row];
        ends[i] = offsets[row + 1];
      }
      int positionCount = 0;
      for (int i = 0; i < length; i++) {
        int start = starts[i];
        int end = ends[i];
        // A loop of fixed length has no unpredictable branch. The next list overwrites the excess.
        for (int step = 0; step < LEADING_VALUE_COUNT; step++) {
          positions[positionCount + step] = start + step;
        }
        while (end - start > LEADING_VALUE_COUNT) {
          counts[getCode(--end)]++;
        }
        positionCount += end - start;
      }
      countRun(positions, 0, positionCount, positions, counts);
    }
  }

  /** Reading a run before counting it lets the cache misses overlap. */
  private void countRun(int[] positions, int start, int length, int[] run, int[] counts) {
    codes.readInts(positions, start, length, run);
    for (int i = 0; i < length; i++) {
      counts[run[i]]++;
    }
  }
}
