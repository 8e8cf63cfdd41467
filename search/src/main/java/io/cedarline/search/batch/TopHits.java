package io.cedarline.search.batch;

import io.cedarline.search.mapping.MetadataFields;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.internal.hppc.IntHashSet;
import org.apache.lucene.search.FieldDoc;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/** Keeps the best documents of batches in any order. A document may be offered more than once. */
final class TopHits implements Scanner.Consumer {
  /** The threshold tightens between runs, so that later keys are read for few documents. */
  private static final int RUN_LENGTH = 128;

  private static final Comparator<Candidate> BEST_FIRST = TopHits::compare;

  private final List<SortKeys.Key> keys;
  private final @Nullable Scorer scorer;
  private final int capacity;
  private final @Nullable Candidate after;
  private final PriorityQueue<Candidate> worstFirst = new PriorityQueue<>(BEST_FIRST.reversed());
  private final IntHashSet heldDocuments = new IntHashSet();

  private final int[] runDocuments = new int[RUN_LENGTH];
  private final float[] runScores = new float[RUN_LENGTH];
  private final long[][] runKeys;

  /** No document with a higher first key can be among the best. */
  private long threshold = Long.MAX_VALUE;

  /** A document, or the position to search after. */
  private static final class Candidate {
    final long[] keys;
    final @Nullable Segment segment;
    final int doc;

    /** Read only for the final hits, and for documents whose routing hashes collide. */
    @Nullable BytesRef id;

    Candidate(long[] keys, @Nullable Segment segment, int doc) {
      this.keys = keys;
      this.segment = segment;
      this.doc = doc;
    }

    int getGlobalDocument() {
      return Objects.requireNonNull(segment).base() + doc;
    }

    BytesRef getId() {
      if (id == null) {
        id = readId(Objects.requireNonNull(segment), doc);
      }
      return id;
    }
  }

  /** {@code scorer} is null unless a key is the score; it then decides which documents match. */
  TopHits(
      List<SortKeys.Key> keys, @Nullable Scorer scorer, int capacity, @Nullable FieldDoc after) {
    this.keys = keys;
    this.scorer = scorer;
    this.capacity = capacity;
    runKeys = new long[keys.size()][RUN_LENGTH];
    this.after = after == null ? null : createPosition(after);
  }

  private Candidate createPosition(FieldDoc position) {
    long[] positionKeys = new long[keys.size()];
    Arrays.setAll(positionKeys, i -> keys.get(i).fromSortValue(position.fields[i]));
    Candidate candidate = new Candidate(positionKeys, null, 0);
    candidate.id = (BytesRef) position.fields[keys.size()];
    return candidate;
  }

  private static int compare(Candidate first, Candidate second) {
    for (int i = 0; i < first.keys.length; i++) {
      if (first.keys[i] != second.keys[i]) {
        return Long.compare(first.keys[i], second.keys[i]);
      }
    }
    return first.getId().compareTo(second.getId());
  }

  private static BytesRef readId(Segment segment, int doc) {
    try {
      BinaryDocValues ids = DocValues.getBinary(segment.reader(), MetadataFields.ID);
      if (!ids.advanceExact(doc)) {
        throw new CorruptIndexException("document " + doc + " has no id", segment.toString());
      }
      return BytesRef.deepCopyOf(ids.binaryValue());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether a document whose first key is {@code key} could be among the best. */
  boolean isCompetitive(long key) {
    return key <= threshold;
  }

  boolean isCompetitiveScore(float score) {
    return score != Scorer.NO_MATCH && isCompetitive(SortKeys.Score.BEST_FIRST.toKey(score));
  }

  long getThreshold() {
    return threshold;
  }

  @Override
  public boolean consume(Batch batch) {
    if (scorer == null) {
      for (int start = 0; start < batch.count; start += RUN_LENGTH) {
        int length = Math.min(RUN_LENGTH, batch.count - start);
        System.arraycopy(batch.documents, start, runDocuments, 0, length);
        offerRun(batch.segment, length);
      }
      return true;
    }
    ScoreSums scores = batch.scratch.acquireSums(batch.count);
    float minScore = getMinScore();
    scorer
        .simplify(new ScoreLimits(batch.segment, 0, batch.tier), minScore)
        .addScores(batch, scores);
    int length = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      if (scores.sums[slot] >= minScore && scores.counts[slot] > 0) {
        runDocuments[length] = batch.documents[slot];
        runScores[length++] = (float) scores.sums[slot];
        if (length == RUN_LENGTH) {
          offerRun(batch.segment, length);
          length = 0;
          minScore = getMinScore();
        }
      }
    }
    offerRun(batch.segment, length);
    batch.scratch.release(scores);
    return true;
  }

  private float getMinScore() {
    return worstFirst.size() == capacity && keys.getFirst().equals(SortKeys.Score.BEST_FIRST)
        ? (Float) SortKeys.Score.BEST_FIRST.toSortValue(threshold)
        : 0;
  }

  private void offerRun(Segment segment, int length) {
    long[] firstKeys = runKeys[0];
    keys.getFirst().readKeys(segment, runDocuments, runScores, length, firstKeys);
    long minKey = after == null ? Long.MIN_VALUE : after.keys[0];
    int count = 0;
    for (int i = 0; i < length; i++) {
      if (firstKeys[i] <= threshold && firstKeys[i] >= minKey) {
        runDocuments[count] = runDocuments[i];
        runScores[count] = runScores[i];
        firstKeys[count++] = firstKeys[i];
      }
    }
    for (int key = 1; key < keys.size() && count > 0; key++) {
      keys.get(key).readKeys(segment, runDocuments, runScores, count, runKeys[key]);
    }
    for (int i = 0; i < count; i++) {
      if (worstFirst.size() < capacity || !isWorseThan(i, worstFirst.element())) {
        offer(segment, i);
      }
    }
  }

  private boolean isWorseThan(int runIndex, Candidate other) {
    for (int key = 0; key < runKeys.length; key++) {
      if (runKeys[key][runIndex] != other.keys[key]) {
        return runKeys[key][runIndex] > other.keys[key];
      }
    }
    return false;
  }

  private void offer(Segment segment, int runIndex) {
    long[] candidateKeys = new long[runKeys.length];
    for (int key = 0; key < runKeys.length; key++) {
      candidateKeys[key] = runKeys[key][runIndex];
    }
    Candidate candidate = new Candidate(candidateKeys, segment, runDocuments[runIndex]);
    if ((after != null && compare(candidate, after) <= 0)
        || !heldDocuments.add(candidate.getGlobalDocument())) {
      return;
    }
    worstFirst.add(candidate);
    if (worstFirst.size() > capacity) {
      heldDocuments.remove(worstFirst.remove().getGlobalDocument());
    }
    if (worstFirst.size() == capacity) {
      threshold = worstFirst.element().keys[0];
    }
  }

  /** Removes the hits and returns them in order, with the sort values that Lucene would report. */
  FieldDoc[] drainHits() {
    FieldDoc[] hits = new FieldDoc[worstFirst.size()];
    for (int i = hits.length - 1; i >= 0; i--) {
      Candidate hit = worstFirst.remove();
      Object[] values = new Object[keys.size() + 1];
      for (int key = 0; key < keys.size(); key++) {
        values[key] = keys.get(key).toSortValue(hit.keys[key]);
      }
      values[keys.size()] = hit.getId();
      hits[i] = new FieldDoc(hit.getGlobalDocument(), Float.NaN, values);
    }
    return hits;
  }
}
