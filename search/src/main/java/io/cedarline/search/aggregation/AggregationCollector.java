package io.cedarline.search.aggregation;

import io.cedarline.search.batch.BatchCollector;
import io.cedarline.search.batch.BatchSearcher;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;

/**
 * Aggregates the documents of any number of segments, one segment after another, within a memory
 * limit. One thread owns an instance.
 */
public final class AggregationCollector implements BatchCollector {
  private final CollectionContext context;
  private final AggregatorGroup aggregators;

  AggregationCollector(AggregationGroup group, CollectionContext context) {
    this.context = context;
    aggregators = group.createAggregators(context);
  }

  @Override
  public void setBatchSearcher(BatchSearcher searcher) {
    context.setBatchSearcher(searcher);
  }

  @Override
  public ScoreMode scoreMode() {
    return ScoreMode.COMPLETE_NO_SCORES;
  }

  @Override
  public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
    Aggregator.Leaf collector = aggregators.openLeaf(leaf);
    return new BatchCollector.Leaf() {
      @Override
      public void collectBatch(int[] documents, int count) throws IOException {
        collector.collectBatch(documents, count, 0);
      }

      @Override
      public void setScorer(Scorable scorer) {}

      @Override
      public void collect(int doc) throws IOException {
        collector.collect(doc, 0);
      }
    };
  }

  /** Returns the partial result, for {@link Aggregations#render}. */
  public byte[] finish() {
    return NodeResult.CODEC.encode(
        new NodeResult(context.getFields(), aggregators.buildPartials(0)));
  }
}
