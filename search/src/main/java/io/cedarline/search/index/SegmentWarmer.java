package io.cedarline.search.index;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.IORunnable;

/** Prepares a segment for searches, on a merge or indexing thread, before any view has it. */
@FunctionalInterface
public interface SegmentWarmer {
  /** Runs {@code pacer}, which may pause or abort the work, between loads. */
  void warmSegment(SearchIndexId index, LeafReader segment, IORunnable pacer) throws IOException;

  /**
   * Returns the loads after which {@code segments} have all the data that searches of another
   * generation use, also the small values that {@link #warmSegment} leaves to a search.
   */
  default Iterator<IORunnable> planGenerationLoads(SearchIndexId index, List<LeafReader> segments)
      throws IOException {
    return Collections.emptyIterator();
  }
}
