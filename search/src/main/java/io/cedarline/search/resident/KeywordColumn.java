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
  private final TermDictionary dictionary;
  private final int[] codes;
  private final int @Nullable [] offsets;

  private KeywordColumn(TermDictionary dictionary, int[] codes, int @Nullable [] offsets) {
    this.dictionary = dictionary;
    this.codes = codes;
    this.offsets = offsets;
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

  /** Returns the codes in document order. Those of one document are distinct. */
  public int[] getCodes() {
    return codes;
  }

  /** As {@link NumericColumn#getOffsets}. */
  public int @Nullable [] getOffsets() {
    return offsets;
  }
}
