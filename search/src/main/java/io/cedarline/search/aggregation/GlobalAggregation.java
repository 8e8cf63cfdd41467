package io.cedarline.search.aggregation;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;

/** {@code global}: one bucket, of all documents whatever the query. It takes a pass of its own. */
record GlobalAggregation(AggregationGroup children) implements SingleBucketAggregation {
  @Override
  public Aggregator createAggregator(CollectionContext context) {
    SearchScope scope = context.getScope().widenToAllDocuments();
    BucketTable buckets = context.callInScope(scope, () -> new BucketTable(context, children));
    return new Aggregator() {
      @Override
      public Leaf openLeaf(LeafReaderContext leaf) {
        return (_, _) -> {};
      }

      // There is no parent, so this is called once.
      @Override
      public Partial buildPartial(int owner) {
        try {
          scope.runner().collectMatches(scope.query(), createCollector(buckets));
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return buckets.buildIndexedBuckets(0, 1);
      }
    };
  }

  private static Collector createCollector(BucketTable buckets) {
    return new SimpleCollector() {
      private BucketTable.Leaf collector = (_, _, _) -> {};

      @Override
      protected void doSetNextReader(LeafReaderContext leaf) throws IOException {
        collector = buckets.openLeaf(leaf);
      }

      @Override
      public void collect(int doc) throws IOException {
        collector.collect(doc, 0, 0);
      }

      @Override
      public ScoreMode scoreMode() {
        return ScoreMode.COMPLETE_NO_SCORES;
      }
    };
  }

  @Override
  public String getTypeName(RenderContext context) {
    return "global";
  }
}
