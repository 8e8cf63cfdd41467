package io.cedarline.search.aggregation;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;

/**
 * The collection state of one aggregation, for all buckets of its parent. An owner is the ordinal
 * of such a bucket; at the top level it is 0. The collecting thread owns an instance.
 */
interface Aggregator {
  /** Collects one segment. Documents ascend, and one may repeat with another owner. */
  interface Leaf {
    void collect(int doc, int owner) throws IOException;
  }

  Leaf openLeaf(LeafReaderContext leaf) throws IOException;

  Partial buildPartial(int owner);
}
