package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Documents of one segment, deleted ones included. Immutable.
 *
 * <p>A set that is not dense has an ascending array. A set that is not tiny has a bitmap, in which
 * one bit covers {@code 2^shift} documents. With a shift of zero the bitmap is the set; otherwise
 * it rejects most other documents before the array is searched.
 */
public class DocumentSet implements Accountable {
  /** A smaller set keeps its array beside an exact bitmap. */
  private static final int MIN_COUNT_WITHOUT_ARRAY = 128;

  private static final int MIN_DENSITY_OF_EXACT_BITMAP = 128;
  private static final int MIN_COUNT_WITH_BITMAP = 16;
  private static final int MIN_COARSE_BITS_PER_DOCUMENT = 16;
  private static final int OVERHEAD_BYTES = 80;

  private final int count;
  private final int shift;
  private final int @Nullable [] documents;
  private final long @Nullable [] words;

  /**
   * For each word of a coarse bitmap, the index of the first document that it or a later covers.
   */
  private final int @Nullable [] wordStarts;

  /** Takes ownership of {@code documents}, which ascend. */
  DocumentSet(int[] documents, int maxDoc) {
    count = documents.length;
    this.documents = isDense(count, maxDoc) ? null : documents;
    boolean exact = (long) count * MIN_DENSITY_OF_EXACT_BITMAP >= maxDoc;
    shift =
        exact
            ? 0
            : 31 - Integer.numberOfLeadingZeros(maxDoc / MIN_COARSE_BITS_PER_DOCUMENT / count);
    if (!exact && count < MIN_COUNT_WITH_BITMAP) {
      words = null;
      wordStarts = null;
      return;
    }
    words = new long[((maxDoc - 1) >>> shift >>> 6) + 1];
    for (int doc : documents) {
      int bit = doc >>> shift;
      words[bit >>> 6] |= 1L << bit;
    }
    wordStarts = exact ? null : computeWordStarts(documents, shift, words.length);
  }

  private static int[] computeWordStarts(int[] documents, int shift, int wordCount) {
    int[] starts = new int[wordCount + 1];
    for (int doc : documents) {
      starts[(doc >>> shift >>> 6) + 1]++;
    }
    for (int word = 0; word < wordCount; word++) {
      starts[word + 1] += starts[word];
    }
    return starts;
  }

  /** Returns an index in {@link #getDocuments} at or before that of the first from {@code doc}. */
  public final int findStart(int doc) {
    return wordStarts == null ? 0 : wordStarts[doc >>> shift >>> 6];
  }

  /** As {@link #findStart}, but also reads the bitmap, and is then usually exact. */
  public final int estimateRank(int doc) {
    if (wordStarts == null || words == null) {
      return 0;
    }
    // Each set bit covers at least one document, and few cover more.
    int bit = doc >>> shift;
    return wordStarts[bit >>> 6] + Long.bitCount(words[bit >>> 6] & ~(-1L << bit));
  }

  /** Takes ownership of {@code bits}, which are dense. */
  DocumentSet(FixedBitSet bits, int count) {
    this.count = count;
    shift = 0;
    documents = null;
    words = bits.getBits();
    wordStarts = null;
  }

  static boolean isDense(long count, int maxDoc) {
    return count >= MIN_COUNT_WITHOUT_ARRAY && count * MIN_DENSITY_OF_EXACT_BITMAP >= maxDoc;
  }

  /** Returns the documents of a new {@code iterator}, or null if it has none. */
  public static @Nullable DocumentSet collect(DocIdSetIterator iterator, int maxDoc)
      throws IOException {
    if (iterator.cost() * MIN_DENSITY_OF_EXACT_BITMAP < maxDoc) {
      int[] documents = new int[(int) iterator.cost() + 1];
      int count = 0;
      while (iterator.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        documents = count < documents.length ? documents : Arrays.copyOf(documents, 2 * count);
        documents[count++] = iterator.docID();
      }
      return count == 0 ? null : new DocumentSet(Arrays.copyOf(documents, count), maxDoc);
    }
    FixedBitSet bits = new FixedBitSet(maxDoc);
    bits.or(iterator);
    return fromBits(bits);
  }

  /** Takes ownership of {@code bits}, one for each document. Returns null if none is set. */
  static @Nullable DocumentSet fromBits(FixedBitSet bits) {
    int maxDoc = bits.length();
    int count = bits.cardinality();
    if (count == 0) {
      return null;
    }
    DocumentSet set = new DocumentSet(bits, count);
    return isDense(count, maxDoc) ? set : new DocumentSet(set.toArray(), maxDoc);
  }

  /** Returns the union of the sets that {@code operands} have in {@code segment}, or null. */
  public static @Nullable DocumentSet mergeSets(
      Segment segment, List<? extends PerSegment<? extends DocumentSet>> operands) {
    SetBuilder union = new SetBuilder(segment.maxDoc());
    operands.forEach(sets -> union.addSet(sets.get(segment)));
    return union.build();
  }

  /** Returns every document of a segment. */
  static DocumentSet createFull(int maxDoc) {
    FixedBitSet bits = new FixedBitSet(maxDoc);
    bits.set(0, maxDoc);
    return new DocumentSet(bits, maxDoc);
  }

  public final int getCount() {
    return count;
  }

  /** Returns whether a document is set in {@code accepted}, which is null to accept all. */
  public final boolean containsAny(@Nullable Bits accepted) {
    if (accepted == null) {
      return count > 0;
    }
    if (documents != null) {
      return Arrays.stream(documents).anyMatch(accepted::get);
    }
    for (int i = 0; words != null && i < words.length; i++) {
      for (long word = words[i]; word != 0; word &= word - 1) {
        if (accepted.get((i << 6) + Long.numberOfTrailingZeros(word))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the ascending documents, or null if the set is dense. */
  public final int @Nullable [] getDocuments() {
    return documents;
  }

  /** Returns the bitmap, or null if the set is tiny. */
  public final long @Nullable [] getWords() {
    return words;
  }

  /** Returns the bitmap if it has one bit for each document, or else null. */
  public final long @Nullable [] getExactWords() {
    return shift == 0 ? words : null;
  }

  public final int getShift() {
    return shift;
  }

  /** Returns the ascending documents, which the caller must not change. */
  public final int[] toArray() {
    if (documents != null) {
      return documents;
    }
    int[] array = new int[count];
    int length = 0;
    for (int i = 0; words != null && i < words.length; i++) {
      for (long word = words[i]; word != 0; word &= word - 1) {
        array[length++] = (i << 6) + Long.numberOfTrailingZeros(word);
      }
    }
    return array;
  }

  /** Returns one bit for each of the segment's {@code maxDoc} documents, which must not change. */
  final FixedBitSet toBits(int maxDoc) {
    long[] exactWords = getExactWords();
    if (exactWords != null) {
      return new FixedBitSet(exactWords, maxDoc);
    }
    FixedBitSet bits = new FixedBitSet(maxDoc);
    Arrays.stream(toArray()).forEach(bits::set);
    return bits;
  }

  @Override
  public long ramBytesUsed() {
    return OVERHEAD_BYTES
        + (documents == null ? 0 : (long) Integer.BYTES * documents.length)
        + (wordStarts == null ? 0 : (long) Integer.BYTES * wordStarts.length)
        + (words == null ? 0 : (long) Long.BYTES * words.length);
  }
}
