package io.cedarline.search.sort;

import io.cedarline.search.nested.NestedChildren;
import java.io.IOException;
import java.util.Arrays;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.SortedNumericDocValues;
import org.apache.lucene.index.SortedSetDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A segment in which each parent has the doc values of some of its nested objects. The values can
 * only be looked up by document, not iterated over.
 */
final class NestedValuesReader extends FilterLeafReader {
  private final LeafReaderContext leaf;
  private final String parentLevel;
  private final Weight objects;
  private final int maxChildren;

  NestedValuesReader(LeafReaderContext leaf, String parentLevel, Weight objects, int maxChildren) {
    super(leaf.reader());
    this.leaf = leaf;
    this.parentLevel = parentLevel;
    this.objects = objects;
    this.maxChildren = maxChildren;
  }

  @Override
  public SortedNumericDocValues getSortedNumericDocValues(String field) throws IOException {
    return new ParentValues(DocValues.getSortedNumeric(in, field));
  }

  @Override
  public SortedSetDocValues getSortedSetDocValues(String field) throws IOException {
    SortedSetDocValues terms = DocValues.getSortedSet(in, field);
    return new ParentTerms(new ParentValues(new Ordinals(terms)), terms);
  }

  @Override
  public @Nullable CacheHelper getCoreCacheHelper() {
    return null;
  }

  @Override
  public @Nullable CacheHelper getReaderCacheHelper() {
    return null;
  }

  private static UnsupportedOperationException createIterationError() {
    return new UnsupportedOperationException(
        "the values of nested objects support only advanceExact");
  }

  /** Numbers that are looked up by document. */
  private abstract static class LookupValues extends SortedNumericDocValues {
    int document = -1;

    @Override
    public int docID() {
      return document;
    }

    @Override
    public int nextDoc() {
      throw createIterationError();
    }

    @Override
    public int advance(int target) {
      throw createIterationError();
    }

    @Override
    public long cost() {
      return Integer.MAX_VALUE;
    }
  }

  /** The ordinals of a keyword field, as numbers. */
  private static final class Ordinals extends LookupValues {
    private final SortedSetDocValues terms;

    Ordinals(SortedSetDocValues terms) {
      this.terms = terms;
    }

    @Override
    public boolean advanceExact(int target) throws IOException {
      document = target;
      return terms.advanceExact(target);
    }

    @Override
    public int docValueCount() {
      return terms.docValueCount();
    }

    @Override
    public long nextValue() throws IOException {
      return terms.nextOrd();
    }
  }

  private final class ParentValues extends LookupValues {
    private final SortedNumericDocValues childValues;
    private final NestedChildren children;
    private long[] values = new long[4];
    private int valueCount;
    private int nextIndex;

    ParentValues(SortedNumericDocValues childValues) throws IOException {
      this.childValues = childValues;
      Scorer scorer = objects.scorer(leaf);
      children =
          new NestedChildren(
              in, parentLevel, scorer == null ? DocIdSetIterator.empty() : scorer.iterator());
    }

    @Override
    public boolean advanceExact(int parent) throws IOException {
      if (parent != document) {
        document = parent;
        readValues(parent);
      }
      nextIndex = 0;
      return valueCount > 0;
    }

    private void readValues(int parent) throws IOException {
      valueCount = 0;
      int childCount = 0;
      for (int child = children.findFirst(parent);
          child < parent && childCount < maxChildren;
          child = children.findNext()) {
        if (childValues.advanceExact(child)) {
          childCount++;
          int count = childValues.docValueCount();
          values = ArrayUtil.grow(values, valueCount + count);
          for (int i = 0; i < count; i++) {
            values[valueCount++] = childValues.nextValue();
          }
        }
      }
      Arrays.sort(values, 0, valueCount);
    }

    @Override
    public int docValueCount() {
      return valueCount;
    }

    @Override
    public long nextValue() {
      return values[nextIndex++];
    }
  }

  private static final class ParentTerms extends SortedSetDocValues {
    private final SortedNumericDocValues ordinals;
    private final SortedSetDocValues terms;

    ParentTerms(SortedNumericDocValues ordinals, SortedSetDocValues terms) {
      this.ordinals = ordinals;
      this.terms = terms;
    }

    @Override
    public boolean advanceExact(int parent) throws IOException {
      return ordinals.advanceExact(parent);
    }

    @Override
    public int docValueCount() {
      return ordinals.docValueCount();
    }

    @Override
    public long nextOrd() throws IOException {
      return ordinals.nextValue();
    }

    @Override
    public BytesRef lookupOrd(long ordinal) throws IOException {
      return terms.lookupOrd(ordinal);
    }

    @Override
    public long getValueCount() {
      return terms.getValueCount();
    }

    @Override
    public int docID() {
      return ordinals.docID();
    }

    @Override
    public int nextDoc() {
      throw createIterationError();
    }

    @Override
    public int advance(int target) {
      throw createIterationError();
    }

    @Override
    public long cost() {
      return ordinals.cost();
    }
  }
}
