package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntIntHashMap;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * Matches an exact phrase. Positions are not resident, so it reads them from Lucene; a conjunction
 * gives it only the documents that passed every other filter, those of its terms included.
 */
final class PhraseFilter implements Filter {
  private static final int MAX_KNOWN_COUNT = 1 << 16;

  /**
   * Saves the passes of a search, for hits, total and aggregations, from reading positions again.
   */
  private final IntIntHashMap knownCounts = new IntIntHashMap();

  private final Term[] terms;
  private final int[] offsets;

  /** By segment index, one cursor for each term; null until needed. */
  private final Cursor[] @Nullable [] cursors;

  private int[] starts = new int[8];

  /** The postings of one term in one segment, which can go back to an earlier document. */
  private static final class Cursor {
    private final TermsEnum term;
    private PostingsEnum postings;

    Cursor(TermsEnum term) throws IOException {
      this.term = term;
      postings = term.postings(null, PostingsEnum.POSITIONS);
    }

    /** Returns the postings at {@code doc}, which has the term. */
    PostingsEnum moveTo(int doc) throws IOException {
      if (postings.docID() >= doc) {
        postings = term.postings(postings, PostingsEnum.POSITIONS);
      }
      postings.advance(doc);
      return postings;
    }
  }

  PhraseFilter(PhraseQuery query, int segmentCount) {
    terms = query.getTerms();
    offsets = query.getPositions();
    cursors = new Cursor[segmentCount][];
  }

  /** Returns a count that orders this filter after all others. */
  @Override
  public long estimateCount() {
    return Long.MAX_VALUE;
  }

  @Override
  public List<SetFilter> findCover() {
    return List.of();
  }

  @Override
  public int selectSlots(Batch batch, int[] slots) {
    int slotCount = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      if (countOccurrences(batch.segment, batch.documents[slot]) > 0) {
        slots[slotCount++] = slot;
      }
    }
    return slotCount;
  }

  /** Returns how often the phrase occurs in {@code doc}, which has all of its terms. */
  int countOccurrences(Segment segment, int doc) {
    int count = knownCounts.getOrDefault(segment.base() + doc, -1);
    if (count < 0) {
      count = readOccurrences(segment, doc);
      if (knownCounts.size() < MAX_KNOWN_COUNT) {
        knownCounts.put(segment.base() + doc, count);
      }
    }
    return count;
  }

  private int readOccurrences(Segment segment, int doc) {
    try {
      Cursor[] segmentCursors = getCursors(segment);
      PostingsEnum first = segmentCursors[0].moveTo(doc);
      int count = first.freq();
      starts = ArrayUtil.grow(starts, count);
      for (int i = 0; i < count; i++) {
        starts[i] = first.nextPosition() - offsets[0];
      }
      for (int i = 1; i < terms.length && count > 0; i++) {
        count = retainStarts(segmentCursors[i].moveTo(doc), offsets[i], count);
      }
      return count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Keeps the starts from which the term of {@code postings} lies at {@code offset}. */
  private int retainStarts(PostingsEnum postings, int offset, int count) throws IOException {
    int retainedCount = 0;
    int remainingPositions = postings.freq();
    long start = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      for (; start < starts[i] && remainingPositions > 0; remainingPositions--) {
        start = (long) postings.nextPosition() - offset;
      }
      if (start == starts[i]) {
        starts[retainedCount++] = starts[i];
      }
    }
    return retainedCount;
  }

  private Cursor[] getCursors(Segment segment) throws IOException {
    Cursor[] segmentCursors = cursors[segment.index()];
    if (segmentCursors == null) {
      segmentCursors = new Cursor[terms.length];
      for (int i = 0; i < terms.length; i++) {
        TermsEnum term = Terms.getTerms(segment.reader(), terms[i].field()).iterator();
        if (!term.seekExact(terms[i].bytes())) {
          throw new IllegalStateException("segment " + segment + " lacks the term " + terms[i]);
        }
        segmentCursors[i] = new Cursor(term);
      }
      cursors[segment.index()] = segmentCursors;
    }
    return segmentCursors;
  }
}
