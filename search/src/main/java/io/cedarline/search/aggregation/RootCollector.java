package io.cedarline.search.aggregation;

import io.cedarline.search.batch.BatchCollector;
import io.cedarline.search.batch.BatchSearcher;
import io.cedarline.search.resident.ColumnProjector;
import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/** Passes the matches of a query to aggregators without a parent. One thread owns an instance. */
sealed class RootCollector implements BatchCollector permits AggregationCollector {
  private final CollectionContext context;
  private final IOFunction<LeafReaderContext, Aggregator.Leaf> leafOpener;

  RootCollector(
      CollectionContext context, IOFunction<LeafReaderContext, Aggregator.Leaf> leafOpener) {
    this.context = context;
    this.leafOpener = leafOpener;
  }

  @Override
  public void setBatchSearcher(BatchSearcher searcher, @Nullable ColumnProjector projector) {
    context.setBatchSearcher(searcher, projector);
  }

  @Override
  public ScoreMode scoreMode() {
    return ScoreMode.COMPLETE_NO_SCORES;
  }

  @Override
  public LeafCollector getLeafCollector(LeafReaderContext leaf) throws IOException {
    Aggregator.Leaf collector = leafOpener.apply(leaf);
    return new BatchCollector.Leaf() {
      @Override
      public void collectBatch(int[] documents, int count) throws IOException {
        collector.collectBatch(new Rows(documents, count, 0));
      }

      @Override
      public void setScorer(Scorable scorer) {}

      @Override
      public void collect(int doc) throws IOException {
        collector.collect(doc, 0);
      }
    };
  }
}
