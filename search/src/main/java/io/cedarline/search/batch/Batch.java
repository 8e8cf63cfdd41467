package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import org.jspecify.annotations.Nullable;

/** Ascending documents of one segment. A document's index in the batch is its slot. */
final class Batch {
  static final int CAPACITY = Window.SIZE;

  final Segment segment;
  final Scratch scratch;
  final int[] documents;
  int count;

  /** A set that holds every document of the batch, if one is known. */
  @Nullable SetFilter source;

  /** The tier of {@link #source} that holds every document of the batch, if one is known. */
  ScoreLimits.@Nullable Tier tier;

  Batch(Segment segment, Scratch scratch, int[] documents) {
    this.segment = segment;
    this.scratch = scratch;
    this.documents = documents;
  }

  /** Returns the distance from the first document to the last, inclusive. */
  int getSpan() {
    return documents[count - 1] - documents[0] + 1;
  }

  /** Keeps only the documents in the first {@code slotCount} of the ascending {@code slots}. */
  void retainSlots(int[] slots, int slotCount) {
    if (slotCount == count) {
      return;
    }
    for (int i = 0; i < slotCount; i++) {
      documents[i] = documents[slots[i]];
    }
    count = slotCount;
    scratch.invalidateSlotTable();
  }

  /** Replaces the documents with {@code length} of {@code array}, from {@code start}. */
  void fill(int[] array, int start, int length) {
    System.arraycopy(array, start, documents, 0, length);
    setCount(length);
  }

  /** Completes a change of {@link #documents}. */
  void setCount(int newCount) {
    count = newCount;
    scratch.invalidateSlotTable();
  }

  /** Writes every slot, and returns their number. */
  int selectAll(int[] slots) {
    for (int i = 0; i < count; i++) {
      slots[i] = i;
    }
    return count;
  }
}
