package io.cedarline.search.execution;

import io.cedarline.common.id.HashRange;
import io.cedarline.search.column.ColumnCondition;
import io.cedarline.search.column.ValuePredicate;
import io.cedarline.search.mapping.MetadataFields;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.lucene.document.LongPoint;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.ConstantScoreWeight;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MatchAllDocsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Applies each target's own hash filter to its segments. One filter for all would not do: just
 * after a split, a parent's reader and a child's can hold the same document.
 */
final class TargetFilterQuery extends Query implements ColumnCondition {
  private final List<SearchTarget> targets;

  TargetFilterQuery(List<SearchTarget> targets) {
    this.targets = targets;
  }

  @Override
  public String getField() {
    return MetadataFields.ROUTING_HASH;
  }

  @Override
  public ValuePredicate getPredicate(int targetIndex) {
    HashRange range = Objects.requireNonNullElse(targets.get(targetIndex).filter(), HashRange.ALL);
    return new ValuePredicate.Range(range.start(), range.end() - 1);
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    List<Weight> segmentWeights = new ArrayList<>();
    for (SearchTarget target : targets) {
      HashRange range = target.filter();
      Query filter =
          range == null
              ? MatchAllDocsQuery.INSTANCE
              : LongPoint.newRangeQuery(
                  MetadataFields.ROUTING_HASH, range.start(), range.end() - 1);
      Weight weight = searcher.createWeight(searcher.rewrite(filter), scoreMode, boost);
      target.reader().leaves().forEach(_ -> segmentWeights.add(weight));
    }
    return new ConstantScoreWeight(this, boost) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        return segmentWeights.get(leaf.ord).scorerSupplier(leaf);
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    // The filter is not one of the client's clauses, so it does not count towards their limit.
  }

  @Override
  public String toString(String field) {
    return "TargetFilterQuery" + targets.stream().map(SearchTarget::filter).toList();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TargetFilterQuery query && targets.equals(query.targets);
  }

  @Override
  public int hashCode() {
    return targets.hashCode();
  }
}
