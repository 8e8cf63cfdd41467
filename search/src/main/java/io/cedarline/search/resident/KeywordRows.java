package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** The codes of a list of documents. */
public final class KeywordRows implements RowLayout {
  private final PackedArray codes;
  private final int @Nullable [] offsets;
  private final int[] rows;

  /** With {@code offsets}, the {@code codes} must have whole bytes. */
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

  /** Writes the codes at the first {@code count} of {@code positions}. */
  public void readCodes(int[] positions, int count, long[] output) {
    codes.readElements(positions, 0, count, output);
  }

  /** Increments {@code counts} at each code of the first {@code count} documents of the list. */
  public void countCodes(int count, int[] counts) {
    if (offsets == null) {
      codes.countElements(rows, count, counts);
    } else {
      codes.countLists(offsets, rows, count, counts);
    }
  }
}
