package io.cedarline.search.compile;

import io.cedarline.common.runtime.Cancellation;
import java.io.IOException;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiBits;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * Finds the terms that a live document has. Only those count towards {@code max_expansions},
 * because replicas merge deleted documents away at different times. One thread owns an instance.
 */
final class LiveTerms {
  private final @Nullable Bits liveDocuments;
  private @Nullable PostingsEnum postings;

  LiveTerms(IndexReader reader) {
    liveDocuments = MultiBits.getLiveDocs(reader);
  }

  /** {@code terms} spans all segments of the reader, and is positioned on a term. */
  boolean isLive(TermsEnum terms) throws IOException {
    if (liveDocuments == null) {
      return true;
    }
    Cancellation.throwIfCancelled();
    postings = terms.postings(postings, PostingsEnum.NONE);
    while (postings.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
      if (liveDocuments.get(postings.docID())) {
        return true;
      }
    }
    return false;
  }
}
