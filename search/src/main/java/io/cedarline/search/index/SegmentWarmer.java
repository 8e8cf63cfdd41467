package io.cedarline.search.index;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;

/** Prepares a merged segment for searches, on the merge's thread, before any reader has it. */
@FunctionalInterface
public interface SegmentWarmer {
  void warmSegment(SearchIndexId index, LeafReader segment) throws IOException;
}
