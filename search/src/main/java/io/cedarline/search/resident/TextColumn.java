package io.cedarline.search.resident;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocAndFloatFeatureBuffer;

/** What scores depend on in each document of one field of one segment. Immutable. */
public final class TextColumn {
  /** The frequency that stands for any frequency. */
  public static final int UNBOUNDED_FREQUENCY = Integer.MAX_VALUE;

  /** Most longer texts repeat some word, so knowing which do would prune nothing. */
  private static final int MAX_SHORT_FIELD_TOKENS = 16;

  private static final int SATURATED_FREQUENCY = Byte.MAX_VALUE;

  private static final int MAX_NORM = 255;

  /** Among more documents, some almost certainly have one of the lowest norms. */
  private static final int MAX_COUNT_WITH_EXACT_MIN_NORM = 256;

  private final byte[] norms;

  /** Empty for a long field. Zero stands for one. */
  private final byte[] maxFrequencies;

  /** The lowest norm of a document that has a term. */
  private final int minNorm;

  private TextColumn(byte[] norms, byte[] maxFrequencies) {
    this.norms = norms;
    this.maxFrequencies = maxFrequencies;
    // The norm of a document without terms is zero, which wraps around to the highest value.
    int minPredecessor = MAX_NORM - 1;
    for (byte norm : norms) {
      minPredecessor = Math.min(minPredecessor, (norm - 1) & MAX_NORM);
    }
    minNorm = minPredecessor + 1;
  }

  static TextColumn load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    Terms terms = Terms.getTerms(reader, field);
    boolean isShort =
        terms.getSumTotalTermFreq() <= (long) MAX_SHORT_FIELD_TOKENS * terms.getDocCount();
    reserver.accept((isShort ? 2L : 1L) * reader.maxDoc());
    return new TextColumn(
        loadNorms(reader, field),
        isShort ? computeMaxFrequencies(terms, reader.maxDoc()) : new byte[0]);
  }

  private static byte[] loadNorms(LeafReader reader, String field) throws IOException {
    byte[] norms = new byte[reader.maxDoc()];
    NumericDocValues source = reader.getNormValues(field);
    if (source == null) {
      Arrays.fill(norms, (byte) 1);
      return norms;
    }
    for (int doc = source.nextDoc(); doc != NO_MORE_DOCS; doc = source.nextDoc()) {
      norms[doc] = (byte) source.longValue();
    }
    return norms;
  }

  private static byte[] computeMaxFrequencies(Terms terms, int maxDoc) throws IOException {
    byte[] maxFrequencies = new byte[maxDoc];
    DocAndFloatFeatureBuffer buffer = new DocAndFloatFeatureBuffer();
    PostingsEnum postings = null;
    TermsEnum iterator = terms.iterator();
    while (iterator.next() != null) {
      if (iterator.totalTermFreq() == iterator.docFreq()) {
        continue;
      }
      postings = iterator.postings(postings, PostingsEnum.FREQS);
      postings.nextDoc();
      while (postings.docID() != NO_MORE_DOCS) {
        postings.nextPostings(NO_MORE_DOCS, buffer);
        for (int i = 0; i < buffer.size; i++) {
          if (buffer.features[i] > 1) {
            int doc = buffer.docs[i];
            int frequency = Math.min((int) buffer.features[i], SATURATED_FREQUENCY);
            maxFrequencies[doc] = (byte) Math.max(maxFrequencies[doc], frequency);
          }
        }
      }
    }
    return maxFrequencies;
  }

  /** Returns Lucene's encoding of the field's length, from 0 to 255. */
  public int getNorm(int doc) {
    return Byte.toUnsignedInt(norms[doc]);
  }

  /** Returns a lower bound on the norms of {@code documents}, which all have a term. */
  int computeMinNorm(int[] documents) {
    if (documents.length > MAX_COUNT_WITH_EXACT_MIN_NORM) {
      return minNorm;
    }
    int result = MAX_NORM;
    for (int doc : documents) {
      result = Math.min(result, getNorm(doc));
    }
    return result;
  }

  /** Returns an upper bound on how often any one term occurs in the field of {@code doc}. */
  int getMaxFrequency(int doc) {
    if (maxFrequencies.length == 0 || maxFrequencies[doc] == SATURATED_FREQUENCY) {
      return UNBOUNDED_FREQUENCY;
    }
    return Math.max(1, maxFrequencies[doc]);
  }
}
