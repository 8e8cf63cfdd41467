package io.cedarline.search.batch;

import io.cedarline.search.resident.ColumnProjector;
import java.io.IOException;
import org.apache.lucene.search.Collector;
import org.apache.lucene.search.LeafCollector;
import org.jspecify.annotations.Nullable;

/** A collector without scores that can take many documents at once, and read resident data. */
public interface BatchCollector extends Collector {
  /** A leaf collector of a {@link BatchCollector}. */
  interface Leaf extends LeafCollector {
    /** Collects the first {@code count} of the ascending {@code documents}. */
    void collectBatch(int[] documents, int count) throws IOException;
  }

  /**
   * Called before the first segment, if batches will follow. {@code projector} serves only their
   * documents.
   */
  void setBatchSearcher(BatchSearcher searcher, @Nullable ColumnProjector projector);
}
