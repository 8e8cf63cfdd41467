package io.cedarline.search.batch;

import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.PositionMasks;
import io.cedarline.search.resident.Postings;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Reads one term's positions: from resident masks for batches, and from Lucene for single
 * documents.
 */
final class TermPositions {
  private final FilterPlanner.ScoredTerm term;
  private final ResidentView view;

  /** By segment index; null until needed. */
  private final @Nullable Cursor[] cursors;

  private @Nullable PerSegment<PositionMasks> masks;

  /** The postings of the term in one segment, which can go back to an earlier document. */
  private static final class Cursor {
    private final TermsEnum term;
    private PostingsEnum postings;
    private int lastTarget = -1;

    Cursor(TermsEnum term) throws IOException {
      this.term = term;
      postings = term.postings(null, PostingsEnum.POSITIONS);
    }

    void addPositions(int doc, IntArrayList positions) throws IOException {
      if (lastTarget >= doc) {
        postings = term.postings(postings, PostingsEnum.POSITIONS);
      }
      lastTarget = doc;
      if (postings.docID() < doc) {
        postings.advance(doc);
      }
      for (int i = postings.docID() == doc ? postings.freq() : 0; i > 0; i--) {
        positions.add(postings.nextPosition());
      }
    }
  }

  TermPositions(FilterPlanner.ScoredTerm term, ResidentView view) {
    this.term = term;
    this.view = view;
    cursors = new Cursor[view.getSegments().size()];
  }

  /**
   * Merges the term's positions into the mask of each slot. If {@code isInAll}, every document has
   * it. Otherwise sets {@code termBit} in the {@code termBits} of the slots that have the term.
   */
  void mergeMasks(Batch batch, boolean isInAll, int[] slotMasks, int termBit, int[] termBits)
      throws IOException {
    Postings set = term.postings().get(batch.segment);
    if (set == null) {
      return;
    }
    int[] slots = batch.scratch.acquireInts();
    int slotCount = isInAll ? batch.selectAll(slots) : term.filter().selectSlots(batch, slots);
    PositionMasks segmentMasks = slotCount == 0 ? null : findMasks(batch.segment);
    if (segmentMasks != null) {
      segmentMasks.mergeInto(set, batch.documents, slots, slotCount, slotMasks);
    } else {
      for (int i = 0; i < slotCount; i++) {
        slotMasks[slots[i]] = PositionMasks.INCOMPLETE;
      }
    }
    for (int i = 0; i < slotCount && !isInAll; i++) {
      termBits[slots[i]] |= termBit;
    }
    batch.scratch.release(slots);
  }

  private @Nullable PositionMasks findMasks(Segment segment) throws IOException {
    if (masks == null) {
      masks = new PositionMasks.Key(term.term()).getMasks(view, term.postings());
    }
    return masks.get(segment);
  }

  /** Appends the term's positions in {@code doc}, if it has any. */
  void addPositions(Segment segment, int doc, IntArrayList positions) throws IOException {
    if (term.postings().get(segment) == null) {
      return;
    }
    Cursor cursor = cursors[segment.index()];
    if (cursor == null) {
      TermsEnum iterator = Terms.getTerms(segment.reader(), term.term().field()).iterator();
      if (!iterator.seekExact(term.term().bytes())) {
        throw new IllegalStateException("segment " + segment + " lacks the term " + term.term());
      }
      cursor = new Cursor(iterator);
      cursors[segment.index()] = cursor;
    }
    cursor.addPositions(doc, positions);
  }
}
