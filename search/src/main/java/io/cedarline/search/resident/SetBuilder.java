package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Unites documents of one segment. Unlike Lucene's builder, it hands its bitmap to the set without
 * a copy, and sorts only short lists. One thread owns an instance.
 */
final class SetBuilder {
  /** From one member in this many documents, scanning a bitmap is faster than sorting. */
  private static final int MIN_BITMAP_DENSITY = 1024;

  private final int maxDoc;
  private final IntArrayList documents = new IntArrayList();
  private @Nullable FixedBitSet bits;

  SetBuilder(int maxDoc) {
    this.maxDoc = maxDoc;
  }

  /** Returns null while the list can take {@code addedCount} more documents. */
  private @Nullable FixedBitSet findBitmap(long addedCount) {
    if (bits == null && documents.size() + addedCount > maxDoc / MIN_BITMAP_DENSITY) {
      bits = new FixedBitSet(maxDoc);
      addDocuments(documents.buffer, 0, documents.size());
    }
    return bits;
  }

  void addDocuments(int[] source, int start, int end) {
    FixedBitSet bitmap = findBitmap(end - start);
    if (bitmap == null) {
      documents.add(source, start, end - start);
      return;
    }
    for (int i = start; i < end; i++) {
      bitmap.set(source[i]);
    }
  }

  void addSet(@Nullable DocumentSet set) {
    if (set == null) {
      return;
    }
    FixedBitSet bitmap = findBitmap(set.getCount());
    if (bitmap != null && set.getExactWords() != null) {
      bitmap.or(set.toBits(maxDoc));
    } else {
      addDocuments(set.toArray(), 0, set.getCount());
    }
  }

  /** Adds the documents of a new {@code iterator}, and returns this builder. */
  SetBuilder addIterator(DocIdSetIterator iterator) throws IOException {
    FixedBitSet bitmap = findBitmap(iterator.cost());
    if (bitmap != null) {
      bitmap.or(iterator);
    } else {
      while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        documents.add(iterator.docID());
      }
    }
    return this;
  }

  /** Returns null if no document was added. */
  @Nullable DocumentSet build() {
    if (bits != null) {
      return DocumentSet.fromBits(bits);
    }
    int[] sorted = documents.sort().buffer;
    int count = Math.min(1, documents.size());
    for (int i = 1; i < documents.size(); i++) {
      sorted[count] = sorted[i];
      count += sorted[i] == sorted[count - 1] ? 0 : 1;
    }
    return count == 0 ? null : new DocumentSet(Arrays.copyOf(sorted, count), maxDoc);
  }
}
