package io.cedarline.search.nested;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSet;

/**
 * Iterates over the documents inside one parent after another. Parents must ascend. One thread owns
 * an instance.
 */
public final class NestedChildren {
  private final BitSet parents;
  private final DocIdSetIterator children;

  /** {@code children} must hold only documents of a level below {@code parentPath}. */
  public NestedChildren(LeafReader segment, String parentPath, DocIdSetIterator children) {
    parents = NestedDocuments.getDocuments(segment, parentPath);
    this.children = children;
  }

  /** Returns the first child of {@code parent}, or a greater number than it if it has none. */
  public int findFirst(int parent) throws IOException {
    int start = NestedDocuments.findFirstDescendant(parents, parent);
    return children.docID() < start ? children.advance(start) : children.docID();
  }

  /** Returns the next child, which belongs to a later parent if it exceeds the current one. */
  public int findNext() throws IOException {
    return children.nextDoc();
  }
}
