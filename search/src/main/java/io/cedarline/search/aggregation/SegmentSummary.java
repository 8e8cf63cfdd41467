package io.cedarline.search.aggregation;

import io.cedarline.search.batch.MatchScan;
import io.cedarline.search.resident.DeletionLog;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The aggregates of a query's matches in one segment, as of an earlier reader. Immutable.
 *
 * @param matchCount the number of documents in {@code summary}
 * @param deletedMatches those of them among the first {@code logCount} of the segment's {@link
 *     DeletionLog}, ascending
 */
record SegmentSummary(Summary summary, long matchCount, int[] deletedMatches, int logCount) {
  /** Testing a deleted document costs as much as scanning this many candidates. */
  private static final int LOGGED_DOCUMENT_COST = 2;

  /** Every use subtracts all deleted matches again, so few are tolerated. */
  private static final int MIN_CANDIDATES_PER_DELETED_MATCH = 128;

  /** Returns the summary as of {@code position}, or null if the segment had better be scanned. */
  @Nullable SegmentSummary advanceTo(DeletionLog.Position position, Segment segment, MatchScan scan)
      throws IOException {
    long candidateCount = scan.countCandidates(segment);
    int newCount = position.count() - logCount;
    if (newCount == 0) {
      return this;
    }
    if (newCount < 0 || newCount > candidateCount / LOGGED_DOCUMENT_COST) {
      return null;
    }
    int[] deleted = Arrays.copyOfRange(position.documents(), logCount, position.count());
    Arrays.sort(deleted);
    int[] matches =
        IntStream.concat(
                Arrays.stream(deletedMatches), Arrays.stream(scan.selectMatches(segment, deleted)))
            .sorted()
            .toArray();
    return matches.length > candidateCount / MIN_CANDIDATES_PER_DELETED_MATCH
        ? null
        : new SegmentSummary(summary, matchCount, matches, position.count());
  }

  long getSizeBytes() {
    return Summary.OVERHEAD_BYTES
        + summary.getSizeBytes()
        + (long) Integer.BYTES * deletedMatches.length;
  }
}
