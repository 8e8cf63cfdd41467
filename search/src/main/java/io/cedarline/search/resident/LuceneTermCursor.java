package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Lucene's iterators over one field of one segment. Creating them costs more than reading a rare
 * term, so searches reuse them. One thread at a time owns an instance.
 */
final class LuceneTermCursor implements TermCursor {
  static final int ESTIMATED_BYTES = 16 << 10;

  private final IndexReader.CacheKey core;
  private final TermsEnum iterator;
  private final DocAndFloatFeatureBuffer buffer = new DocAndFloatFeatureBuffer();
  private @Nullable PostingsEnum postings;

  LuceneTermCursor(LeafReader segment, String field) throws IOException {
    core = segment.getCoreCacheHelper().getKey();
    iterator = Terms.getTerms(segment, field).iterator();
  }

  /** The readers that share a segment each have their own terms, and close them separately. */
  boolean isOver(LeafReader segment) {
    return core.equals(segment.getCoreCacheHelper().getKey());
  }

  /** Returns null if the field lacks {@code term}. */
  <V> @Nullable V readTerm(BytesRef term, TermLookup.Reader<V> reader) throws IOException {
    return iterator.seekExact(term) ? reader.read(this) : null;
  }

  @Override
  public int getDocumentFrequency() throws IOException {
    return iterator.docFreq();
  }

  @Override
  public PostingsEnum openPostings(int flags) throws IOException {
    postings = iterator.postings(postings, flags);
    return postings;
  }

  @Override
  public DocAndFloatFeatureBuffer getBuffer() {
    return buffer;
  }
}
