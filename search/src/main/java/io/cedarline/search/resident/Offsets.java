package io.cedarline.search.resident;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Helps to build a column in which documents have any number of values. */
final class Offsets {
  private Offsets() {}

  /** Returns a new length of at least {@code minLength}, and reserves the added elements. */
  static int grow(int length, int minLength, int elementBytes, LongConsumer reserver) {
    int grownLength = Math.max(minLength, length + length / 4);
    reserver.accept((long) elementBytes * (grownLength - length));
    return grownLength;
  }

  /** Sets the end of each document without values, which is still zero, to its start. */
  static int @Nullable [] fillGaps(int @Nullable [] offsets) {
    for (int i = 1; offsets != null && i < offsets.length; i++) {
      offsets[i] = Math.max(offsets[i - 1], offsets[i]);
    }
    return offsets;
  }
}
