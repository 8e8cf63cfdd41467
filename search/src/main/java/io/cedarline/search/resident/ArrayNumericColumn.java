package io.cedarline.search.resident;

import static io.cedarline.search.resident.NumericSummary.SAMPLE_SIZE;
import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.cedarline.search.column.ValueBounds;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.SortedNumericDocValues;
import org.jspecify.annotations.Nullable;

/** The numeric doc values of one field of one segment, in flat arrays. Immutable. */
final class ArrayNumericColumn implements NumericColumn {
  private final long[] values;
  private final int @Nullable [] offsets;
  private final long[] sample;
  private final ValueBounds bounds;

  private ArrayNumericColumn(long[] values, int @Nullable [] offsets, int valueCount) {
    this.values = values;
    this.offsets = offsets;
    sample = new long[Math.min(SAMPLE_SIZE, valueCount)];
    Arrays.setAll(sample, i -> values[(int) ((long) i * valueCount / sample.length)]);
    ValueBounds.Builder builder = new ValueBounds.Builder();
    int documentCount = offsets == null ? valueCount : offsets.length - 1;
    for (int doc = 0; doc < documentCount; doc++) {
      builder.addDocument(values, getOffset(doc), getOffset(doc + 1));
    }
    bounds = builder.build();
  }

  static ArrayNumericColumn load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    int maxDoc = reader.maxDoc();
    SortedNumericDocValues source = DocValues.getSortedNumeric(reader, field);
    // Lucene's doc values report their exact number of documents as their cost.
    boolean dense = DocValues.unwrapSingleton(source) != null && source.cost() == maxDoc;
    int capacity = (int) source.cost();
    reserver.accept(
        (long) Long.BYTES * (capacity + SAMPLE_SIZE) + (dense ? 0 : (long) Integer.BYTES * maxDoc));
    long[] values = new long[capacity];
    int[] offsets = dense ? null : new int[maxDoc + 1];
    int valueCount = 0;
    for (int doc = source.nextDoc(); doc != NO_MORE_DOCS; doc = source.nextDoc()) {
      int end = Math.addExact(valueCount, source.docValueCount());
      if (end > values.length) {
        values = Arrays.copyOf(values, Offsets.grow(values.length, end, Long.BYTES, reserver));
      }
      while (valueCount < end) {
        values[valueCount++] = source.nextValue();
      }
      if (offsets != null) {
        offsets[doc + 1] = end;
      }
    }
    return new ArrayNumericColumn(values, Offsets.fillGaps(offsets), valueCount);
  }

  @Override
  public NumericRows readRows(int[] documents, int count) {
    return new NumericRows(values, offsets, documents);
  }

  private int getOffset(int doc) {
    return offsets == null ? doc : offsets[doc];
  }

  @Override
  public ValueBounds getBounds() {
    return bounds;
  }

  @Override
  public long[] getSample() {
    return sample;
  }
}
