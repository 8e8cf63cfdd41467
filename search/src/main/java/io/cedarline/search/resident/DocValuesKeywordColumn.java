package io.cedarline.search.resident;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Reads the ordinals of each batch from Lucene's files, and has only their codes in memory. The
 * searching thread owns an instance.
 */
final class DocValuesKeywordColumn implements KeywordColumn {
  private final Segment segment;
  private final String field;
  private final OrdinalCodes ordinals;
  private final RowBuffer buffer;
  private @Nullable SortedSetDocValues iterator;

  DocValuesKeywordColumn(Segment segment, String field, OrdinalCodes ordinals, RowBuffer buffer) {
    this.segment = segment;
    this.field = field;
    this.ordinals = ordinals;
    this.buffer = buffer;
  }

  @Override
  public TermDictionary getDictionary() {
    return ordinals.dictionary();
  }

  @Override
  public boolean hasOneValuePerDocument() {
    return ordinals.hasOneValuePerDocument();
  }

  @Override
  public KeywordRows readRows(int[] documents, int count) {
    buffer.ensureRowCapacity(count);
    buffer.offsets = ArrayUtil.growNoCopy(buffer.offsets, count + 1);
    try {
      buffer.codes = readCodes(documents, count, buffer.offsets);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new KeywordRows(
        PackedArray.copyOf(
            buffer.codes,
            buffer.offsets[count],
            PackedArray.alignToBytes(getDictionary().getSize())),
        hasOneValuePerDocument() ? null : buffer.offsets,
        buffer.rows);
  }

  private int[] readCodes(int[] documents, int count, int[] offsets) throws IOException {
    int[] codes = ArrayUtil.growNoCopy(buffer.codes, count);
    int[] codesByOrdinal = ordinals.codes();
    SortedSetDocValues source = iterator;
    int valueCount = 0;
    for (int row = 0; row < count; row++) {
      if (source == null || source.docID() >= documents[row]) {
        source = DocValues.getSortedSet(segment.reader(), field);
      }
      int end = valueCount + (source.advanceExact(documents[row]) ? source.docValueCount() : 0);
      codes = ArrayUtil.grow(codes, end);
      while (valueCount < end) {
        codes[valueCount++] = codesByOrdinal[(int) source.nextOrd()];
      }
      offsets[row + 1] = end;
    }
    iterator = source;
    return codes;
  }
}
