package io.cedarline.search.sort;

import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.compile.QueryCompiler;
import io.cedarline.search.nested.LevelDocuments;
import java.io.IOException;
import java.util.function.Function;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldComparator;
import org.apache.lucene.search.FieldComparatorSource;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.LeafFieldComparator;
import org.apache.lucene.search.Pruning;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.Weight;
import org.apache.lucene.search.join.ToChildBlockJoinQuery;
import org.jspecify.annotations.Nullable;

/**
 * Sorts by the values of nested objects. The field's ordinary comparator runs on a reader that
 * shows those values as the parent's own, so every type, mode and missing value works unchanged.
 */
final class NestedSortKeys {
  private NestedSortKeys() {}

  /**
   * Returns {@code key}, the key of {@code field}, applied to the objects that {@code nested}
   * selects.
   */
  static SortKey wrap(
      CompileContext context, String field, @Nullable NestedSort nested, SortKey key)
      throws IOException {
    if (nested == null || context.schema().findField(field) == null) {
      return key;
    }
    IndexSearcher searcher = context.searcher();
    Query objects =
        QueryCompiler.reportErrors(() -> searcher.rewrite(compileObjects(context, nested)));
    Weight weight = searcher.createWeight(objects, ScoreMode.COMPLETE_NO_SCORES, 1);
    int maxChildren = nested.findInnermost().maxChildren();
    FieldComparatorSource source =
        new FieldComparatorSource() {
          @Override
          public FieldComparator<?> newComparator(
              String name, int hitCount, Pruning pruning, boolean reversed) {
            return new RedirectedComparator<>(
                key.field().getComparator(hitCount, Pruning.NONE),
                leaf -> new NestedValuesReader(leaf, context.level(), weight, maxChildren));
          }
        };
    return key.withField(new SortField(field, source, key.field().getReverse()));
  }

  /** Returns the query for the objects of the innermost level. */
  private static Query compileObjects(CompileContext context, NestedSort nested) {
    NestedSort level = nested;
    CompileContext levelContext = context.enterNested(level.path());
    Query objects = new QueryCompiler(levelContext).compileRestricted(level.filter());
    while (level.inner() != null) {
      Query enclosed = new ToChildBlockJoinQuery(objects, new LevelDocuments(level.path()));
      level = level.inner();
      levelContext = levelContext.enterNested(level.path());
      objects =
          new BooleanQuery.Builder()
              .add(enclosed, Occur.FILTER)
              .add(new QueryCompiler(levelContext).compileRestricted(level.filter()), Occur.FILTER)
              .build();
    }
    return objects;
  }

  /** Runs a comparator on another reader with the same document numbers. */
  private static final class RedirectedComparator<T> extends FieldComparator<T> {
    private final FieldComparator<T> inner;
    private final Function<LeafReaderContext, LeafReader> readers;

    RedirectedComparator(
        FieldComparator<T> inner, Function<LeafReaderContext, LeafReader> readers) {
      this.inner = inner;
      this.readers = readers;
    }

    @Override
    public LeafFieldComparator getLeafComparator(LeafReaderContext leaf) throws IOException {
      return inner.getLeafComparator(readers.apply(leaf).getContext());
    }

    @Override
    public int compare(int firstSlot, int secondSlot) {
      return inner.compare(firstSlot, secondSlot);
    }

    @Override
    public int compareValues(T first, T second) {
      return inner.compareValues(first, second);
    }

    @Override
    public void setTopValue(T value) {
      inner.setTopValue(value);
    }

    @Override
    public T value(int slot) {
      return inner.value(slot);
    }
  }
}
