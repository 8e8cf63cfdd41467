package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.internal.hppc.IntArrayList;

/**
 * Counts matches in document order until their number exceeds a limit, and keeps them if they are
 * few. The hits are then chosen among them, without evaluating the query's filter again.
 */
final class MatchRecorder implements Scanner.Consumer {
  private static final int MAX_RECORDED_COUNT = 1 << 16;

  /** The scan goes on beyond the limit if it expects at most this many times as many matches. */
  private static final int MAX_LIMIT_MULTIPLE = 4;

  /** It does so only with this many candidates for each match, because tiers then prune little. */
  private static final int MIN_CANDIDATES_PER_MATCH = 16;

  /** Small first batches set a threshold, which makes scoring the later ones cheaper. */
  private static final int FIRST_BATCH_SIZE = 64;

  private final int limit;
  private final double maxMatchesPerDocument;
  private final List<Run> runs = new ArrayList<>();
  private long count;
  private boolean isComplete = true;

  private record Run(Segment segment, IntArrayList documents) {}

  /** The scan has {@code candidateCount} candidates among {@code maxDoc} documents. */
  MatchRecorder(int limit, long candidateCount, int maxDoc) {
    this.limit = limit;
    long maxMatchCount =
        Math.min((long) MAX_LIMIT_MULTIPLE * limit, candidateCount / MIN_CANDIDATES_PER_MATCH);
    maxMatchesPerDocument = (double) maxMatchCount / maxDoc;
  }

  /** Returns the number of matches if it is at most the limit, or else a higher lower bound. */
  long getCount() {
    return count;
  }

  /** Returns whether every match of the scan was recorded. */
  boolean isComplete() {
    return isComplete;
  }

  @Override
  public boolean consume(Batch batch) {
    count += batch.count;
    int scannedCount = batch.segment.base() + batch.documents[batch.count - 1] + 1;
    isComplete &=
        count <= MAX_RECORDED_COUNT
            && (count <= limit || count <= maxMatchesPerDocument * scannedCount);
    if (isComplete) {
      if (runs.isEmpty() || runs.getLast().segment.index() != batch.segment.index()) {
        runs.add(new Run(batch.segment, new IntArrayList(batch.count)));
      }
      runs.getLast().documents.add(batch.documents, 0, batch.count);
    }
    return isComplete || count <= limit;
  }

  @Override
  public boolean consume(Window window, Batch batch) {
    int matchCount = window.countCandidates();
    long expectedSegmentCount = (long) matchCount * window.segment.maxDoc() / Window.SIZE;
    if (isComplete && expectedSegmentCount <= MAX_RECORDED_COUNT) {
      window.moveCandidatesTo(batch);
      return matchCount == 0 || consume(batch);
    }
    isComplete = false;
    count += matchCount;
    return count <= limit;
  }

  /** Passes the recorded matches to {@code hits}. */
  void replayMatches(TopHits hits) {
    Scratch scratch = Scratch.getForCurrentThread();
    int[] buffer = scratch.acquireInts();
    int replayedCount = 0;
    for (Run run : runs) {
      Batch batch = new Batch(run.segment, scratch, buffer);
      int offset = 0;
      while (offset < run.documents.size()) {
        int length =
            Math.min(
                Math.clamp(replayedCount, FIRST_BATCH_SIZE, Scanner.ARRAY_BATCH_SIZE),
                run.documents.size() - offset);
        batch.fill(run.documents.buffer, offset, length);
        hits.consume(batch);
        offset += length;
        replayedCount += length;
      }
    }
    scratch.release(buffer);
  }
}
