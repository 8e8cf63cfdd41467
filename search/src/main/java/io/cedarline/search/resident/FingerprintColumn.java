package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;

/**
 * For each document of one segment, a 16-bit hash of its term in one field. It is arbitrary unless
 * the document has exactly one term. Immutable.
 */
public final class FingerprintColumn {
  private final char[] fingerprints;

  private FingerprintColumn(char[] fingerprints) {
    this.fingerprints = fingerprints;
  }

  public static char computeFingerprint(BytesRef term) {
    return (char) TermLookup.computeHash(term);
  }

  static FingerprintColumn load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    reserver.accept((long) Character.BYTES * reader.maxDoc());
    char[] fingerprints = new char[reader.maxDoc()];
    PostingsEnum postings = null;
    TermsEnum terms = Terms.getTerms(reader, field).iterator();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      char fingerprint = computeFingerprint(term);
      postings = terms.postings(postings, PostingsEnum.NONE);
      while (postings.nextDoc() != NO_MORE_DOCS) {
        fingerprints[postings.docID()] = fingerprint;
      }
    }
    return new FingerprintColumn(fingerprints);
  }

  public char getFingerprint(int doc) {
    return fingerprints[doc];
  }
}
