package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import org.jspecify.annotations.Nullable;

/** Ascending documents of one segment. A document's index in the batch is its slot. */
final class Batch {
  static final int CAPACITY = Window.SIZE;

  private static final int MIN_DENSE_COUNT = 256;

  /** Finding the slot of a member costs as much as this many probes. */
  private static final int MEMBER_LOOKUP_COST = 6;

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

  /** Returns whether {@link #selectMembers} is faster than a probe for each document. */
  boolean isDenserThan(int memberCount) {
    return count >= MIN_DENSE_COUNT
        && getSpan() <= Window.SIZE
        && (long) MEMBER_LOOKUP_COST * memberCount * getSpan() < (long) count * segment.maxDoc();
  }

  /** Writes the slots of the documents in the bitmap {@code words}, and returns their number. */
  int selectMembers(long[] words, int[] slots) {
    char[] slotTable = scratch.getSlotTable(this);
    int first = documents[0];
    int last = documents[count - 1];
    int slotCount = 0;
    for (int i = first >>> 6; i <= last >>> 6; i++) {
      long word = words[i];
      word &= i == first >>> 6 ? -1L << first : -1L;
      word &= i == last >>> 6 ? -1L >>> ~last : -1L;
      for (; word != 0; word &= word - 1) {
        int doc = (i << 6) + Long.numberOfTrailingZeros(word);
        int slot = slotTable[doc - first];
        slots[slotCount] = slot;
        slotCount += slot < count && documents[slot] == doc ? 1 : 0;
      }
    }
    return slotCount;
  }

  /** Writes every slot, and returns their number. */
  int selectAll(int[] slots) {
    for (int i = 0; i < count; i++) {
      slots[i] = i;
    }
    return count;
  }
}
