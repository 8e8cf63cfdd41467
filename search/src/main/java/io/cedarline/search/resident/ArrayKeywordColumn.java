package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.SortedSetDocValues;
import org.jspecify.annotations.Nullable;

/** The keyword doc values of one field of one segment, as codes in a flat array. Immutable. */
final class ArrayKeywordColumn implements KeywordColumn {
  private final TermDictionary dictionary;
  private final PackedArray codes;
  private final int @Nullable [] offsets;

  private ArrayKeywordColumn(
      TermDictionary dictionary, PackedArray codes, int @Nullable [] offsets) {
    this.dictionary = dictionary;
    this.codes = codes;
    this.offsets = offsets;
  }

  static ArrayKeywordColumn load(
      SortedSetDocValues source, int maxDoc, TermDictionary dictionary, LongConsumer reserver)
      throws IOException {
    OrdinalCodes ordinals = OrdinalCodes.load(source, maxDoc, dictionary);
    boolean dense = ordinals.hasOneValuePerDocument();
    int[] codesByOrdinal = ordinals.codes();
    long maxCode = dense ? dictionary.getSize() : PackedArray.alignToBytes(dictionary.getSize());

    reserver.accept(
        PackedArray.computeSizeBytes(source.cost(), maxCode)
            + (dense ? 0 : (long) Integer.BYTES * maxDoc));
    int[] codes = new int[(int) source.cost()];
    int[] offsets = dense ? null : new int[maxDoc + 1];
    int valueCount = 0;
    for (int doc = source.nextDoc(); doc != NO_MORE_DOCS; doc = source.nextDoc()) {
      int end = Math.addExact(valueCount, source.docValueCount());
      if (end > codes.length) {
        int capacity = Math.max(end, codes.length + codes.length / 4);
        reserver.accept(PackedArray.computeSizeBytes(capacity - codes.length, maxCode));
        codes = Arrays.copyOf(codes, capacity);
      }
      while (valueCount < end) {
        codes[valueCount++] = codesByOrdinal[(int) source.nextOrd()];
      }
      if (offsets != null) {
        offsets[doc + 1] = end;
      }
    }
    return new ArrayKeywordColumn(
        dictionary, PackedArray.copyOf(codes, valueCount, maxCode), Offsets.fillGaps(offsets));
  }

  @Override
  public TermDictionary getDictionary() {
    return dictionary;
  }

  @Override
  public boolean hasOneValuePerDocument() {
    return offsets == null;
  }

  @Override
  public KeywordRows readRows(int[] documents, int count) {
    return new KeywordRows(codes, offsets, documents);
  }

  Projection buildProjection(int[] documents) {
    return Projection.build(codes, offsets, documents);
  }
}
