package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** The keyword doc values of one field of one segment, as codes of a dictionary. Immutable. */
public final class KeywordColumn {
  private static final int RUN_LENGTH = 256;

  private final TermDictionary dictionary;
  private final int[] codes;

  /** Replaces {@link #codes} if each document has one value and all codes fit a byte. */
  private final byte @Nullable [] byteCodes;

  private final int @Nullable [] offsets;

  private KeywordColumn(TermDictionary dictionary, int[] codes, int @Nullable [] offsets) {
    this.dictionary = dictionary;
    boolean fitsBytes = offsets == null && dictionary.getSize() <= 1 << Byte.SIZE;
    this.codes = fitsBytes ? new int[0] : codes;
    byteCodes = fitsBytes ? toBytes(codes) : null;
    this.offsets = offsets;
  }

  private static byte[] toBytes(int[] codes) {
    byte[] bytes = new byte[codes.length];
    for (int i = 0; i < codes.length; i++) {
      bytes[i] = (byte) codes[i];
    }
    return bytes;
  }

  static KeywordColumn load(
      SortedSetDocValues source, int maxDoc, TermDictionary dictionary, LongConsumer reserver)
      throws IOException {
    boolean dense = DocValues.unwrapSingleton(source) != null && source.cost() == maxDoc;
    reserver.accept((long) Integer.BYTES * (source.cost() + (dense ? 0 : maxDoc)));
    IntStream.Builder builder = IntStream.builder();
    dictionary.addAll(source.termsEnum(), builder);
    int[] codesByOrdinal = builder.build().toArray();
    int[] codes = new int[(int) source.cost()];
    int[] offsets = dense ? null : new int[maxDoc + 1];
    int valueCount = 0;
    for (int doc = source.nextDoc(); doc != NO_MORE_DOCS; doc = source.nextDoc()) {
      int end = Math.addExact(valueCount, source.docValueCount());
      if (end > codes.length) {
        codes = Arrays.copyOf(codes, Offsets.grow(codes.length, end, Integer.BYTES, reserver));
      }
      while (valueCount < end) {
        codes[valueCount++] = codesByOrdinal[(int) source.nextOrd()];
      }
      if (offsets != null) {
        offsets[doc + 1] = end;
      }
    }
    return new KeywordColumn(dictionary, codes, Offsets.fillGaps(offsets));
  }

  public TermDictionary getDictionary() {
    return dictionary;
  }

  public boolean hasOneValuePerDocument() {
    return offsets == null;
  }

  /** Increments {@code counts} at each code of the first {@code count} of {@code documents}. */
  public void countCodes(int[] documents, int count, int[] counts) {
    // Reading a run before counting it lets the cache misses overlap.
    int[] run = new int[Math.min(RUN_LENGTH, count)];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - start);
      if (offsets != null) {
        countLists(offsets, documents, start, length, run, counts);
        continue;
      }
      readSingleCodes(documents, start, length, run);
      for (int i = 0; i < length; i++) {
        counts[run[i]]++;
      }
    }
  }

  private void readSingleCodes(int[] documents, int start, int length, int[] run) {
    if (byteCodes != null) {
      for (int i = 0; i < length; i++) {
        run[i] = Byte.toUnsignedInt(byteCodes[documents[start + i]]);
      }
    } else {
      for (int i = 0; i < length; i++) {
        run[i] = codes[documents[start + i]];
      }
    }
  }

  /** Counts all first values, then all second values, and so on, without a loop per document. */
  private void countLists(
      int[] listOffsets, int[] documents, int start, int length, int[] positions, int[] counts) {
    int[] ends = new int[length];
    int remainingCount = 0;
    for (int i = 0; i < length; i++) {
      int position = listOffsets[documents[start + i]];
      int end = listOffsets[documents[start + i] + 1];
      positions[remainingCount] = position;
      ends[remainingCount] = end;
      remainingCount += (position - end) >>> 31;
    }
    while (remainingCount > 0) {
      int listCount = remainingCount;
      remainingCount = 0;
      for (int i = 0; i < listCount; i++) {
        int position = positions[i];
        int end = ends[i];
        counts[codes[position]]++;
        positions[remainingCount] = position + 1;
        ends[remainingCount] = end;
        remainingCount += (position + 1 - end) >>> 31;
      }
    }
  }
}
