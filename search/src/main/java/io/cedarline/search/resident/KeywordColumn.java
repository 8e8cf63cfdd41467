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
  private final CodeArray codes;
  private final int @Nullable [] offsets;

  private KeywordColumn(TermDictionary dictionary, CodeArray codes, int @Nullable [] offsets) {
    this.dictionary = dictionary;
    this.codes = codes;
    this.offsets = offsets;
  }

  static KeywordColumn load(
      SortedSetDocValues source, int maxDoc, TermDictionary dictionary, LongConsumer reserver)
      throws IOException {
    boolean dense = DocValues.unwrapSingleton(source) != null && source.cost() == maxDoc;
    IntStream.Builder builder = IntStream.builder();
    dictionary.addAll(source.termsEnum(), builder);
    int[] codesByOrdinal = builder.build().toArray();
    int codeCount = dictionary.getSize();
    int codeBytes = CodeArray.getCodeBytes(codeCount);
    reserver.accept(codeBytes * source.cost() + (dense ? 0 : (long) Integer.BYTES * maxDoc));
    int[] codes = new int[(int) source.cost()];
    int[] offsets = dense ? null : new int[maxDoc + 1];
    int valueCount = 0;
    for (int doc = source.nextDoc(); doc != NO_MORE_DOCS; doc = source.nextDoc()) {
      int end = Math.addExact(valueCount, source.docValueCount());
      if (end > codes.length) {
        codes = Arrays.copyOf(codes, Offsets.grow(codes.length, end, codeBytes, reserver));
      }
      while (valueCount < end) {
        codes[valueCount++] = codesByOrdinal[(int) source.nextOrd()];
      }
      if (offsets != null) {
        offsets[doc + 1] = end;
      }
    }
    return new KeywordColumn(
        dictionary, CodeArray.copyOf(codes, valueCount, codeCount), Offsets.fillGaps(offsets));
  }

  public TermDictionary getDictionary() {
    return dictionary;
  }

  /** As {@link NumericRows#offsets}, with a row for each document. */
  public int @Nullable [] getOffsets() {
    return offsets;
  }

  /** Returns where the codes of {@code doc} start, and those of the document before it end. */
  public int getOffset(int doc) {
    return offsets == null ? doc : offsets[doc];
  }

  public int getCode(int position) {
    return codes.getCode(position);
  }

  /** Replaces the first {@code count} of {@code positions} with the codes there. */
  public void replaceWithCodes(int[] positions, int count) {
    codes.readCodes(positions, 0, count, positions);
  }

  /** Increments {@code counts} at each code of the first {@code count} of {@code documents}. */
  public void countCodes(int[] documents, int count, int[] counts) {
    // Reading a run before counting it lets the cache misses overlap.
    int[] run = new int[Math.min(RUN_LENGTH, count)];
    int[] positions = offsets == null ? run : new int[run.length];
    int[] ends = offsets == null ? run : new int[run.length];
    for (int start = 0; start < count; start += RUN_LENGTH) {
      int length = Math.min(RUN_LENGTH, count - start);
      if (offsets == null) {
        countRun(documents, start, length, run, counts);
        continue;
      }
      for (int i = 0; i < length; i++) {
        positions[i] = offsets[documents[start + i]] - 1;
        ends[i] = offsets[documents[start + i] + 1];
      }
      // Counts all first values, then all second values, and so on, without a loop per document.
      for (int listCount = advanceLists(positions, ends, length);
          listCount > 0;
          listCount = advanceLists(positions, ends, listCount)) {
        countRun(positions, 0, listCount, run, counts);
      }
    }
  }

  private void countRun(int[] positions, int start, int length, int[] run, int[] counts) {
    codes.readCodes(positions, start, length, run);
    for (int i = 0; i < length; i++) {
      counts[run[i]]++;
    }
  }

  /** Increments each position, removes the lists that have ended, and returns how many remain. */
  private static int advanceLists(int[] positions, int[] ends, int listCount) {
    int remainingCount = 0;
    for (int i = 0; i < listCount; i++) {
      int position = positions[i] + 1;
      int end = ends[i];
      positions[remainingCount] = position;
      ends[remainingCount] = end;
      remainingCount += (position - end) >>> 31;
    }
    return remainingCount;
  }
}
