package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * An order of documents by a string, which is read from Lucene's doc values and takes no resident
 * memory. Its keys compare only within one segment; across segments, the terms decide.
 */
public sealed interface TermOrder extends DocumentOrder permits KeywordOrder, IdOrder {
  /** Reads one segment, fastest in ascending document order. One thread owns an instance. */
  interface Reader {
    long readKey(int doc) throws IOException;

    /** Returns a key such that lower ones sort before {@code term}, and higher ones after it. */
    long findKey(@Nullable BytesRef term) throws IOException;

    /** Returns the term of {@code doc}, whose key is {@code key}, or null if it has none. */
    @Nullable BytesRef readTerm(int doc, long key) throws IOException;
  }

  Reader openReader(LeafReader segment) throws IOException;

  /** Returns whether documents of one segment with equal keys have equal terms. */
  boolean hasExactKeys();

  int compareTerms(@Nullable BytesRef first, @Nullable BytesRef second);

  @Override
  default long[] computeKeys(ResidentView view, Segment segment, int[] documents)
      throws IOException {
    Reader reader = openReader(segment.reader());
    long[] keys = new long[documents.length];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = reader.readKey(documents[i]);
    }
    return keys;
  }
}
