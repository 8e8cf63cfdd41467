package io.cedarline.search.aggregation;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The collection state of one aggregation, for all buckets of its parent. An owner is the ordinal
 * of such a bucket; at the top level it is 0. The collecting thread owns an instance.
 */
interface Aggregator {
  /** Collects one segment. Documents ascend, and one may repeat with another owner. */
  interface Leaf {
    void collect(int doc, int owner) throws IOException;

    default void collectBatch(Rows rows) throws IOException {
      for (int row = 0; row < rows.count; row++) {
        collect(rows.documents[row], rows.getOwner(row));
      }
    }

    /** Returns a leaf that calls {@code factory} for its first document, if it gets one. */
    static Leaf openLazily(IOSupplier<Leaf> factory) {
      return new Leaf() {
        private @Nullable Leaf opened;

        @Override
        public void collect(int doc, int owner) throws IOException {
          if (opened == null) {
            opened = factory.get();
          }
          opened.collect(doc, owner);
        }
      };
    }

    /** Returns a leaf that passes single documents to one collector and batches to another. */
    static Leaf withBatches(Leaf single, BatchLeaf batches) {
      return new Leaf() {
        @Override
        public void collect(int doc, int owner) throws IOException {
          single.collect(doc, owner);
        }

        @Override
        public void collectBatch(Rows rows) throws IOException {
          batches.collectBatch(rows);
        }
      };
    }
  }

  /** The part of a {@link Leaf} that takes batches. */
  interface BatchLeaf {
    void collectBatch(Rows rows) throws IOException;
  }

  /** A parent may open one segment several times, for different owners. */
  Leaf openLeaf(LeafReaderContext leaf) throws IOException;

  Partial buildPartial(int owner);

  /** Returns null unless the state can be added and subtracted. The batch engine must be in use. */
  default @Nullable Summarizer findSummarizer() throws IOException {
    return null;
  }
}
