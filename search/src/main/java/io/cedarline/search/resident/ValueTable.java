package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PointValues;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.internal.hppc.LongArrayList;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;

/**
 * The documents of each rare value of one numeric field of one segment. Lucene decodes a whole leaf
 * of its points to find one. A value that fills a leaf is common, and is left to Lucene. Immutable.
 */
public final class ValueTable {
  private final String field;
  private final long[] commonValues;
  private final long[] values;

  /** Where the documents of each of {@code values} start, and then the end of the last. */
  private final int[] offsets;

  private final int[] documents;

  private ValueTable(String field, Builder builder) {
    this.field = field;
    builder.offsets.add(builder.documents.size());
    commonValues = builder.commonValues.toArray();
    values = builder.values.toArray();
    offsets = builder.offsets.toArray();
    documents = builder.documents.toArray();
  }

  static ValueTable load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    Builder builder = new Builder(reserver);
    PointValues points = reader.getPointValues(field);
    if (points != null
        && points.getNumDimensions() == 1
        && points.getBytesPerDimension() == Long.BYTES) {
      points.intersect(builder);
    }
    builder.reserveMemory();
    return new ValueTable(field, builder);
  }

  /** Returns null if no document of {@code segment}, this table's, has {@code target}. */
  @Nullable DocumentSet findDocuments(Segment segment, long target) throws IOException {
    return Arrays.binarySearch(commonValues, target) >= 0
        ? PointLookup.findDocuments(segment, field, target)
        : findDocuments(segment, new long[] {target}, _ -> null);
  }

  /** The same for any of {@code targets}. {@code commonSets} supplies the common values. */
  public @Nullable DocumentSet findDocuments(Segment segment, long[] targets, CommonSets commonSets)
      throws IOException {
    SetBuilder matches = new SetBuilder(segment.maxDoc());
    int[] indices = searchValues(targets);
    for (int i = 0; i < targets.length; i++) {
      if (Arrays.binarySearch(commonValues, targets[i]) >= 0) {
        matches.addSet(commonSets.findSet(targets[i]));
      } else if (values.length > 0 && values[indices[i]] == targets[i]) {
        matches.addDocuments(documents, offsets[indices[i]], offsets[indices[i] + 1]);
      }
    }
    return matches.build();
  }

  /**
   * Returns the index of the last value at or below each target, or 0. The binary searches advance
   * together, so that their cache misses overlap.
   */
  private int[] searchValues(long[] targets) {
    int[] indices = new int[targets.length];
    for (int length = values.length; length > 1; length -= length / 2) {
      for (int i = 0; i < targets.length; i++) {
        indices[i] += values[indices[i] + length / 2] <= targets[i] ? length / 2 : 0;
      }
    }
    return indices;
  }

  /** Finds the documents of a value that the table does not hold. */
  @FunctionalInterface
  public interface CommonSets {
    @Nullable DocumentSet findSet(long value) throws IOException;
  }

  /** Lucene visits the points of one dimension in ascending order. */
  private static final class Builder implements PointValues.IntersectVisitor {
    final LongArrayList commonValues = new LongArrayList();
    final LongArrayList values = new LongArrayList();
    final IntArrayList offsets = new IntArrayList();
    final IntArrayList documents = new IntArrayList();
    private final LongConsumer reserver;
    private long reservedBytes;

    Builder(LongConsumer reserver) {
      this.reserver = reserver;
    }

    void reserveMemory() {
      long sizeBytes =
          Long.BYTES * ((long) commonValues.size() + values.size())
              + Integer.BYTES * ((long) offsets.size() + documents.size());
      reserver.accept(sizeBytes - reservedBytes);
      reservedBytes = sizeBytes;
    }

    @Override
    public void grow(int count) {
      reserveMemory();
    }

    @Override
    public void visit(int doc) {
      throw new IllegalStateException("document " + doc + " was visited without its value");
    }

    @Override
    public void visit(int doc, byte[] packedValue) {
      long value = NumericUtils.sortableBytesToLong(packedValue, 0);
      if (values.isEmpty() || values.get(values.size() - 1) != value) {
        values.add(value);
        offsets.add(documents.size());
      }
      documents.add(doc);
    }

    @Override
    public PointValues.Relation compare(byte[] packedMinimum, byte[] packedMaximum) {
      if (!Arrays.equals(packedMinimum, packedMaximum)) {
        return PointValues.Relation.CELL_CROSSES_QUERY;
      }
      commonValues.add(NumericUtils.sortableBytesToLong(packedMinimum, 0));
      return PointValues.Relation.CELL_OUTSIDE_QUERY;
    }
  }
}
