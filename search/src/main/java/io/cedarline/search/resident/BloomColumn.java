package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.BytesRef;

/**
 * For each document of one segment, a 64-bit Bloom filter of its terms in one field. A term that
 * occurs more than once is added a second time, under another hash. Immutable.
 */
public final class BloomColumn {
  /** A hash consists of this many bit indexes. */
  static final int BITS_PER_TERM = 5;

  private static final int BIT_INDEX_WIDTH = 6;

  /** With more tokens in a document, over a fifth of all absent terms pass its filter. */
  private static final int MAX_MEAN_TOKEN_COUNT = 16;

  private final long[] filters;

  private BloomColumn(long[] filters) {
    this.filters = filters;
  }

  /** Returns whether a field is short enough for its filters to reject most absent terms. */
  public static boolean isSelective(FieldStatistics field) {
    return field.tokenCount() <= MAX_MEAN_TOKEN_COUNT * field.documentCount();
  }

  /** Returns the hash that the filter of a document with {@code term} contains. */
  public static int computeHash(BytesRef term) {
    return (int) TermLookup.computeHash(term);
  }

  /** Returns the hash that the filter of a document that repeats {@code term} contains. */
  public static int computeRepetitionHash(BytesRef term) {
    return (int) (TermLookup.computeHash(term) >>> Integer.SIZE);
  }

  static int getBitIndex(int hash, int ordinal) {
    return (hash >>> (BIT_INDEX_WIDTH * ordinal)) & (Long.SIZE - 1);
  }

  private static long computeMask(int hash) {
    long mask = 0;
    for (int i = 0; i < BITS_PER_TERM; i++) {
      mask |= 1L << getBitIndex(hash, i);
    }
    return mask;
  }

  static BloomColumn load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    reserver.accept((long) Long.BYTES * reader.maxDoc());
    long[] filters = new long[reader.maxDoc()];
    DocAndFloatFeatureBuffer buffer = new DocAndFloatFeatureBuffer();
    PostingsEnum postings = null;
    TermsEnum terms = Terms.getTerms(reader, field).iterator();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      long mask = computeMask(computeHash(term));
      long repetitionMask = mask | computeMask(computeRepetitionHash(term));
      postings = terms.postings(postings, PostingsEnum.FREQS);
      for (postings.nextDoc(); postings.docID() != NO_MORE_DOCS; ) {
        postings.nextPostings(NO_MORE_DOCS, buffer);
        for (int i = 0; i < buffer.size; i++) {
          filters[buffer.docs[i]] |= buffer.features[i] > 1 ? repetitionMask : mask;
        }
      }
    }
    return new BloomColumn(filters);
  }

  long getFilter(int doc) {
    return filters[doc];
  }
}
