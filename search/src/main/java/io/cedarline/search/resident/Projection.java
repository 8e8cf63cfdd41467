package io.cedarline.search.resident;

import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a column for the documents of one set, whose row is their rank in the set. Immutable.
 *
 * @param offsets as {@link RowLayout#offsets}
 */
record Projection(PackedArray elements, int @Nullable [] offsets) implements Accountable {
  private static final int OVERHEAD_BYTES = 96;

  /** Copies the rows of {@code documents} from a column of {@code elements} and {@code offsets}. */
  static Projection build(PackedArray elements, int @Nullable [] offsets, int[] documents) {
    if (offsets == null) {
      return new Projection(elements.copyElements(documents), null);
    }
    int[] newOffsets = new int[documents.length + 1];
    for (int row = 0; row < documents.length; row++) {
      newOffsets[row + 1] = newOffsets[row] + offsets[documents[row] + 1] - offsets[documents[row]];
    }
    int[] positions = new int[newOffsets[documents.length]];
    for (int row = 0; row < documents.length; row++) {
      int position = offsets[documents[row]];
      for (int i = newOffsets[row]; i < newOffsets[row + 1]; i++) {
        positions[i] = position++;
      }
    }
    return new Projection(elements.copyElements(positions), newOffsets);
  }

  @Override
  public long ramBytesUsed() {
    return OVERHEAD_BYTES
        + elements.getSizeBytes()
        + (offsets == null ? 0 : (long) Integer.BYTES * offsets.length);
  }
}
