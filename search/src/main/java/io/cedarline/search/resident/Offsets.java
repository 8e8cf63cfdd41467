package io.cedarline.search.resident;

import org.jspecify.annotations.Nullable;

/** Helps to build a column in which documents have any number of values. */
final class Offsets {
  private Offsets() {}

  /** Sets the end of each document without values, which is still zero, to its start. */
  static int @Nullable [] fillGaps(int @Nullable [] offsets) {
    for (int i = 1; offsets != null && i < offsets.length; i++) {
      offsets[i] = Math.max(offsets[i - 1], offsets[i]);
    }
    return offsets;
  }
}
