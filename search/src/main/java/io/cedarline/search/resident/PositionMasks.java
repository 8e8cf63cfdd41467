package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * The positions of a term in each of its documents in one segment, as 32 bits. Bit p is set if the
 * term is at position p, so a phrase is a shift and an intersection. Immutable.
 */
public final class PositionMasks implements Accountable {
  /** Set if the mask lacks an occurrence, because its position is too high or is taken. */
  public static final int INCOMPLETE = Integer.MIN_VALUE;

  /** One for each document, in their order. */
  private final int[] masks;

  /** For each word of an exact bitmap, the number of documents in the words before it. */
  private final int[] wordRanks;

  /** Identifies the masks of a term. A segment in which the field is long has none. */
  public record Key(Term term) implements OptionalKey<PositionMasks> {
    private static final int MAX_AVERAGE_LENGTH = 20;

    /** Returns the masks of {@code postings}, those of {@link #term}, if they fit. */
    public PerSegment<PositionMasks> getMasks(ResidentView view, PerSegment<Postings> postings)
        throws IOException {
      return view.getOptionalValues(this, postings, this::loadMasks);
    }

    private @Nullable PositionMasks loadMasks(Segment segment, Postings set) throws IOException {
      Terms terms = Terms.getTerms(segment.reader(), term.field());
      if (terms.getSumTotalTermFreq() > (long) MAX_AVERAGE_LENGTH * terms.getDocCount()) {
        return null;
      }
      return new PositionMasks(set, segment.reader().postings(term, PostingsEnum.POSITIONS));
    }

    @Override
    public void preload(ResidentView view) throws IOException {
      getMasks(view, view.getPostings(new SetKey.TermPostings(term)));
    }

    /** Most phrases have few candidates, whose positions cost less to read from Lucene. */
    @Override
    public int getMinReuseCount() {
      return 2;
    }

    @Override
    public long estimateBytes() {
      return term.ramBytesUsed();
    }
  }

  private PositionMasks(DocumentSet documents, PostingsEnum postings) throws IOException {
    masks = new int[documents.getCount()];
    for (int rank = 0; rank < masks.length; rank++) {
      postings.nextDoc();
      int mask = 0;
      for (int i = postings.freq(); i > 0; i--) {
        mask = merge(mask, 1 << Math.min(postings.nextPosition(), Integer.SIZE - 1));
      }
      masks[rank] = mask;
    }
    long[] words = documents.getExactWords();
    wordRanks = new int[words == null ? 0 : words.length];
    for (int i = 1; words != null && i < words.length; i++) {
      wordRanks[i] = wordRanks[i - 1] + Long.bitCount(words[i - 1]);
    }
  }

  /** Returns the mask of the occurrences in both arguments. */
  public static int merge(int first, int second) {
    return first | second | ((first & second) == 0 ? 0 : INCOMPLETE);
  }

  /**
   * Merges the masks of the documents at {@code slots} into {@code slotMasks}. They are all in
   * {@code set}, which holds the term's documents.
   */
  public void mergeInto(
      DocumentSet set, int[] documents, int[] slots, int slotCount, int[] slotMasks) {
    long[] words = set.getExactWords();
    int rank = 0;
    for (int i = 0; i < slotCount; i++) {
      int doc = documents[slots[i]];
      rank =
          words == null
              ? SortedInts.advance(set.toArray(), Math.max(rank, set.findStart(doc)), doc)
              : wordRanks[doc >>> 6] + Long.bitCount(words[doc >>> 6] & ((1L << doc) - 1));
      slotMasks[slots[i]] = merge(slotMasks[slots[i]], masks[rank]);
    }
  }

  @Override
  public long ramBytesUsed() {
    return 56 + Integer.BYTES * ((long) masks.length + wordRanks.length);
  }
}
