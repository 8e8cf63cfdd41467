package io.cedarline.search.execution;

import io.cedarline.search.batch.BatchSearcher;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.ScoreDoc;
import org.apache.lucene.search.Sort;
import org.apache.lucene.search.SortField;
import org.apache.lucene.search.TopDocs;
import org.apache.lucene.search.TopFieldCollector;
import org.apache.lucene.search.TopFieldCollectorManager;
import org.jspecify.annotations.Nullable;

/** Evaluates over resident data where it can, and with {@code lucene} otherwise. */
record BatchEvaluator(BatchSearcher batches, LuceneEvaluator lucene) implements Evaluator {
  @Override
  public TopDocs findTopHits(
      Query query, Sort sort, int hitCount, @Nullable FieldDoc after, int countLimit)
      throws IOException {
    // Lucene cannot skip by a computed value either, so only its comparator is needed.
    if (sort.getSort()[0].getType() == SortField.Type.CUSTOM
        && sort.getSort()[0].getComparatorSource() != null) {
      TopFieldCollector collector =
          new TopFieldCollectorManager(sort, hitCount, after, Integer.MAX_VALUE).newCollector();
      collectMatches(query, collector);
      return collector.topDocs();
    }
    Optional<TopDocs> found = batches.findTopHits(query, sort, hitCount, after, countLimit);
    return found.isPresent()
        ? found.get()
        : lucene.findTopHits(query, sort, hitCount, after, countLimit);
  }

  @Override
  public long countMatches(Query query, int countLimit) throws IOException {
    OptionalLong count = batches.countMatches(query, countLimit);
    return count.isPresent() ? count.getAsLong() : lucene.countMatches(query, countLimit);
  }

  @Override
  public long collectMatches(Query query, Collector collector) throws IOException {
    OptionalLong count = batches.collectMatches(query, collector);
    return count.isPresent() ? count.getAsLong() : lucene.collectMatches(query, collector);
  }

  @Override
  public void populateScores(Query query, ScoreDoc[] hits) throws IOException {
    if (!batches.populateScores(query, hits)) {
      lucene.populateScores(query, hits);
    }
  }

  @Override
  public boolean hasTimedOut() {
    return batches.hasTimedOut() || lucene.hasTimedOut();
  }
}
