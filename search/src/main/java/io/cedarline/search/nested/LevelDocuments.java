package io.cedarline.search.nested;

import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.join.BitSetProducer;
import org.apache.lucene.util.BitSet;

/** Supplies the parents of a block join. Equal levels make equal queries. */
public record LevelDocuments(String level) implements BitSetProducer {
  @Override
  public BitSet getBitSet(LeafReaderContext leaf) {
    return NestedDocuments.getDocuments(leaf.reader(), level);
  }
}
