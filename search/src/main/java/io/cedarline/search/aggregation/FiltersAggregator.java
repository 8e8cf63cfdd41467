package io.cedarline.search.aggregation;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.IndexReaderContext;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Collects a document into the bucket of each query that it matches, keyed by the query's index.
 * The bucket after those holds the other documents. The collecting thread owns an instance.
 */
final class FiltersAggregator implements Aggregator {
  private final List<Query> queries;
  private final boolean collectsOthers;
  private final BucketTable buckets;
  private final List<Weight> weights = new ArrayList<>();

  /** The reader that {@code weights} were created for. */
  private @Nullable IndexReaderContext weightContext;

  FiltersAggregator(
      List<JsonNode> filters,
      boolean collectsOthers,
      AggregationGroup children,
      CollectionContext context) {
    queries = filters.stream().map(context::parseQuery).toList();
    this.collectsOthers = collectsOthers;
    buckets = new BucketTable(context, children);
  }

  @Override
  public Leaf openLeaf(LeafReaderContext leaf) throws IOException {
    updateWeights(ReaderUtil.getTopLevelContext(leaf));
    DocIdSetIterator[] matches = new DocIdSetIterator[weights.size()];
    for (int i = 0; i < matches.length; i++) {
      Scorer scorer = weights.get(i).scorer(leaf);
      matches[i] = scorer == null ? DocIdSetIterator.empty() : scorer.iterator();
    }
    BucketTable.Leaf collector = buckets.openLeaf(leaf);
    return (doc, owner) -> {
      boolean hasMatched = false;
      for (int i = 0; i < matches.length; i++) {
        int match = matches[i].docID() < doc ? matches[i].advance(doc) : matches[i].docID();
        if (match == doc) {
          hasMatched = true;
          collector.collect(doc, owner, i);
        }
      }
      if (collectsOthers && !hasMatched) {
        collector.collect(doc, owner, matches.length);
      }
    };
  }

  private void updateWeights(IndexReaderContext topContext) throws IOException {
    if (topContext.equals(weightContext)) {
      return;
    }
    IndexSearcher searcher = new IndexSearcher(topContext);
    searcher.setQueryCache(null);
    weights.clear();
    for (Query query : queries) {
      weights.add(searcher.createWeight(searcher.rewrite(query), ScoreMode.COMPLETE_NO_SCORES, 1));
    }
    weightContext = topContext;
  }

  @Override
  public Partial buildPartial(int owner) {
    return buckets.buildIndexedBuckets(owner, queries.size() + (collectsOthers ? 1 : 0));
  }
}
