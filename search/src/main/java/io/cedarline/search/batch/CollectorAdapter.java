package io.cedarline.search.batch;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.LeafCollector;
import org.apache.lucene.search.Scorable;
import org.jspecify.annotations.Nullable;

/** Passes the batches of one segment to a Lucene collector. */
final class CollectorAdapter extends Scorable implements Scanner.Consumer {
  /** Smaller batches are joined, because each aggregation has a fixed cost for a batch. */
  private static final int MIN_BATCH_SIZE = 1536;

  private final Collector collector;
  private final LeafReaderContext leaf;
  private final @Nullable Scorer scorer;
  private @Nullable LeafCollector leafCollector;
  private float currentScore;
  private long matchCount;
  private final Scratch scratch = Scratch.getForCurrentThread();
  private final int[] pendingDocuments = scratch.acquireInts();
  private int pendingCount;

  /** {@code scorer} is null unless the collector needs scores; it then decides the matches. */
  CollectorAdapter(Collector collector, LeafReaderContext leaf, @Nullable Scorer scorer) {
    this.collector = collector;
    this.leaf = leaf;
    this.scorer = scorer;
  }

  @Override
  public float score() {
    return currentScore;
  }

  @Override
  public boolean consume(Batch batch) throws IOException {
    LeafCollector target = openLeafCollector();
    if (scorer == null) {
      collectAll(target, batch);
      matchCount += batch.count;
      return true;
    }
    ScoreSums scores = batch.scratch.acquireSums(batch.count);
    scorer.addScores(batch, scores);
    for (int slot = 0; slot < batch.count; slot++) {
      if (scores.counts[slot] > 0) {
        currentScore = (float) scores.sums[slot];
        target.collect(batch.documents[slot]);
        matchCount++;
      }
    }
    batch.scratch.release(scores);
    return true;
  }

  private void collectAll(LeafCollector target, Batch batch) throws IOException {
    if (target instanceof BatchCollector.Leaf) {
      if (pendingCount + batch.count > pendingDocuments.length) {
        flushDocuments();
      }
      System.arraycopy(batch.documents, 0, pendingDocuments, pendingCount, batch.count);
      pendingCount += batch.count;
      if (pendingCount >= MIN_BATCH_SIZE) {
        flushDocuments();
      }
      return;
    }
    for (int slot = 0; slot < batch.count; slot++) {
      target.collect(batch.documents[slot]);
    }
  }

  private void flushDocuments() throws IOException {
    if (pendingCount > 0 && leafCollector instanceof BatchCollector.Leaf target) {
      target.collectBatch(pendingDocuments, pendingCount);
      pendingCount = 0;
    }
  }

  private LeafCollector openLeafCollector() throws IOException {
    if (leafCollector == null) {
      leafCollector = collector.getLeafCollector(leaf);
      leafCollector.setScorer(this);
    }
    return leafCollector;
  }

  /** Ends the segment, and returns its number of matches. */
  long finish() throws IOException {
    flushDocuments();
    scratch.release(pendingDocuments);
    // An aggregation may report values of segments without a match.
    if (leafCollector != null || collector instanceof BatchCollector) {
      openLeafCollector().finish();
    }
    return matchCount;
  }
}
