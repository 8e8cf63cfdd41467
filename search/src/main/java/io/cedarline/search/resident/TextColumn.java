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

  public static final int MAX_NORM = 255;

  /** Among more documents, some almost certainly have one of the lowest norms. */
  private static final int MAX_COUNT_WITH_EXACT_MIN_NORM = 256;

  private static final int PACKED_FLAG = 0x80;
  private static final int PACKED_NORM_BITS = 5;
  private static final int MAX_PACKED_NORM = (1 << PACKED_NORM_BITS) - 1;
  private static final int MAX_PACKED_FREQUENCY = 4;

  /**
   * Each document's norm. In a short field, a code with {@link #PACKED_FLAG} has the norm in its
   * low five bits, and the highest frequency of any term, less one, in the next two.
   */
  private final byte[] codes;

  /** The bits that are not the norm's in a code with {@link #PACKED_FLAG}; 0 in a long field. */
  private final int packedBits;

  private final int minNorm;

  /** Takes ownership of {@code norms}. */
  private TextColumn(byte[] norms, Terms terms) throws IOException {
    // The norm of a document without terms is zero, which wraps around to the highest value.
    int minPredecessor = MAX_NORM - 1;
    int usedBits = 0;
    for (byte norm : norms) {
      minPredecessor = Math.min(minPredecessor, (norm - 1) & MAX_NORM);
      usedBits |= Byte.toUnsignedInt(norm);
    }
    minNorm = minPredecessor + 1;
    boolean isShort =
        terms.getSumTotalTermFreq() <= (long) MAX_SHORT_FIELD_TOKENS * terms.getDocCount()
            && usedBits < PACKED_FLAG;
    codes = norms;
    packedBits = isShort ? MAX_NORM - MAX_PACKED_NORM : 0;
    if (isShort) {
      packFrequencies(codes, computeMaxFrequencies(terms, norms.length));
    }
  }

  private TextColumn(byte[] codes, TextColumn source) {
    this.codes = codes;
    packedBits = source.packedBits;
    minNorm = source.minNorm;
  }

  /** Returns a column with one row for each of {@code documents}. Their cache misses overlap. */
  TextColumn selectRows(int[] documents) {
    byte[] selected = new byte[documents.length];
    for (int i = 0; i < documents.length; i++) {
      selected[i] = codes[documents[i]];
    }
    return new TextColumn(selected, this);
  }

  static TextColumn load(LeafReader reader, String field, LongConsumer reserver)
      throws IOException {
    reserver.accept(reader.maxDoc());
    return new TextColumn(loadNorms(reader, field), Terms.getTerms(reader, field));
  }

  private static void packFrequencies(byte[] codes, byte[] maxFrequencies) {
    for (int doc = 0; doc < codes.length; doc++) {
      int frequency = Math.max(1, maxFrequencies[doc]);
      if (codes[doc] <= MAX_PACKED_NORM && frequency <= MAX_PACKED_FREQUENCY) {
        codes[doc] = (byte) (PACKED_FLAG + ((frequency - 1) << PACKED_NORM_BITS) + codes[doc]);
      }
    }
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
            int frequency = Math.min((int) buffer.features[i], Byte.MAX_VALUE);
            maxFrequencies[doc] = (byte) Math.max(maxFrequencies[doc], frequency);
          }
        }
      }
    }
    return maxFrequencies;
  }

  /** Returns Lucene's encoding of the field's length, from 0 to 255. */
  public int getNorm(int doc) {
    int code = codes[doc];
    return code & (MAX_NORM - ((code >> Byte.SIZE) & packedBits));
  }

  /** Returns the lowest norm of any document that has a term. */
  int getMinNorm() {
    return minNorm;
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
    int frequencyBits = codes[doc] & packedBits;
    return frequencyBits < PACKED_FLAG
        ? UNBOUNDED_FREQUENCY
        : ((frequencyBits - PACKED_FLAG) >> PACKED_NORM_BITS) + 1;
  }
}
