package io.cedarline.search.batch;

import io.cedarline.search.batch.FilterPlanner.ScoredTerm;
import io.cedarline.search.resident.DocumentSet;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntIntHashMap;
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

  /** For each position of the phrase, a reader of each of its alternative terms. */
  private final TermReader[][] readers;

  private final int[] offsets;
  private int[] starts = new int[8];
  private int[] positions = new int[8];

  /** Reads one term, and looks it up in a segment only when a candidate there has it. */
  private static final class TermReader {
    private final ScoredTerm term;

    /** By segment index; null until needed. */
    private final @Nullable Cursor[] cursors;

    TermReader(ScoredTerm term, int segmentCount) {
      this.term = term;
      cursors = new Cursor[segmentCount];
    }

    boolean occursIn(Segment segment, int doc) {
      DocumentSet documents = term.filter().findSet(segment);
      return documents != null && documents.contains(doc);
    }

    /** Returns the postings at {@code doc}, which has the term. */
    PostingsEnum moveTo(Segment segment, int doc) throws IOException {
      Cursor cursor = cursors[segment.index()];
      if (cursor == null) {
        Term text = term.term();
        TermsEnum iterator = Terms.getTerms(segment.reader(), text.field()).iterator();
        if (!iterator.seekExact(text.bytes())) {
          throw new IllegalStateException("segment " + segment + " lacks the term " + text);
        }
        cursor = new Cursor(iterator);
        cursors[segment.index()] = cursor;
      }
      return cursor.moveTo(doc);
    }
  }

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

  PhraseFilter(List<List<ScoredTerm>> terms, List<Integer> offsets, int segmentCount) {
    this.offsets = offsets.stream().mapToInt(Integer::intValue).toArray();
    readers = new TermReader[terms.size()][];
    for (int i = 0; i < readers.length; i++) {
      readers[i] =
          terms.get(i).stream()
              .map(term -> new TermReader(term, segmentCount))
              .toArray(TermReader[]::new);
    }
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

  /** Returns how often the phrase occurs in {@code doc}, which has a term for each position. */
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
      PostingsEnum first = readers[0][0].moveTo(segment, doc);
      int count = first.freq();
      starts = ArrayUtil.grow(starts, count);
      for (int i = 0; i < count; i++) {
        starts[i] = first.nextPosition() - offsets[0];
      }
      for (int i = 1; i < readers.length && count > 0; i++) {
        count =
            readers[i].length == 1
                ? retainStarts(readers[i][0].moveTo(segment, doc), offsets[i], count)
                : retainStarts(readPositions(readers[i], segment, doc), offsets[i], count);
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

  /** Keeps the starts from which one of the first {@code positionCount} positions is at offset. */
  private int retainStarts(int positionCount, int offset, int count) {
    int retainedCount = 0;
    for (int i = 0; i < count; i++) {
      if (Arrays.binarySearch(positions, 0, positionCount, starts[i] + offset) >= 0) {
        starts[retainedCount++] = starts[i];
      }
    }
    return retainedCount;
  }

  /** Fills {@link #positions} from all {@code alternatives}, ascending, and returns the count. */
  private int readPositions(TermReader[] alternatives, Segment segment, int doc)
      throws IOException {
    int positionCount = 0;
    for (TermReader alternative : alternatives) {
      if (alternative.occursIn(segment, doc)) {
        PostingsEnum postings = alternative.moveTo(segment, doc);
        int end = positionCount + postings.freq();
        positions = ArrayUtil.grow(positions, end);
        while (positionCount < end) {
          positions[positionCount++] = postings.nextPosition();
        }
      }
    }
    Arrays.sort(positions, 0, positionCount);
    return positionCount;
  }
}
