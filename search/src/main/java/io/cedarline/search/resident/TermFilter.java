package io.cedarline.search.resident;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the terms of one field of one segment, with all bits of a term in one word.
 * Most terms are absent from most new segments, and Lucene takes microseconds to find that out. It
 * replaces a {@link TermTable} that would be too large. Thread-safe.
 */
final class TermFilter extends TermLookup {
  private static final int TERMS_PER_WORD = 4;

  private final long[] words;

  private TermFilter(int wordCount) {
    words = new long[wordCount];
  }

  static TermFilter load(Terms terms, LongConsumer reserver) throws IOException {
    int wordCount = Math.toIntExact(terms.size() / TERMS_PER_WORD + 1);
    reserver.accept((long) Long.BYTES * wordCount + LuceneTermCursor.ESTIMATED_BYTES);
    TermFilter filter = new TermFilter(wordCount);
    TermsEnum iterator = terms.iterator();
    for (BytesRef term = iterator.next(); term != null; term = iterator.next()) {
      long hash = computeHash(term);
      filter.words[computeIndex(hash, wordCount)] |= selectBits(hash);
    }
    return filter;
  }

  @Override
  <V> @Nullable V readTerm(LeafReader segment, Term term, long hash, Reader<V> reader)
      throws IOException {
    boolean mayContain = (selectBits(hash) & ~words[computeIndex(hash, words.length)]) == 0;
    return mayContain ? readFromLucene(segment, term, reader) : null;
  }

  /** A shift takes only the low six bits of its distance. */
  private static long selectBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }
}
