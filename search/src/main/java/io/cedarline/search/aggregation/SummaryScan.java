package io.cedarline.search.aggregation;

import io.cedarline.search.batch.MatchScan;
import io.cedarline.search.resident.DeletionLog;
import io.cedarline.search.resident.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Aggregates one query as the sum of the summaries of large segments, less their matches that were
 * deleted since, plus the matches in small segments. The searching thread owns an instance.
 */
final class SummaryScan {
  /** Fewer candidates in a segment are scanned about as fast as a summary is added. */
  static final int MIN_CANDIDATE_COUNT = 1024;

  private static final int[] ROOT_OWNERS = {0};

  private final MatchScan scan;
  private final Supplier<AggregationCollector> collectorFactory;
  private final AggregationCollector total;
  private final Summarizer totalSummarizer;
  private final Map<DeletionLog.Epoch, SegmentSummary> summaries;
  private final long maxSummaryBytes;
  private long reusedCandidateCount;
  private long builtCandidateCount;
  private long summaryBytes;

  /** {@code totalSummarizer} belongs to {@code total}, which has collected nothing. */
  SummaryScan(
      MatchScan scan,
      Supplier<AggregationCollector> collectorFactory,
      AggregationCollector total,
      Summarizer totalSummarizer,
      Map<DeletionLog.Epoch, SegmentSummary> cached,
      long maxSummaryBytes) {
    this.maxSummaryBytes = maxSummaryBytes;
    this.scan = scan;
    this.collectorFactory = collectorFactory;
    this.total = total;
    this.totalSummarizer = totalSummarizer;
    summaries = new HashMap<>(cached);
  }

  /** Throws {@link StaleSummaryException} if the result cannot be exact. */
  Aggregated aggregateMatches() throws IOException {
    AggregationCollector deleted = collectorFactory.get();
    Summarizer deletedSummarizer = requireSummarizer(deleted);
    List<Segment> smallSegments = new ArrayList<>();
    long matchCount = 0;
    for (Segment segment : scan.getSegments()) {
      if (scan.countCandidates(segment) < MIN_CANDIDATE_COUNT) {
        smallSegments.add(segment);
        continue;
      }
      SegmentSummary summary = updateSummary(segment);
      totalSummarizer.merger().mergeSummary(summary.summary(), ROOT_OWNERS, 1);
      if (summary.deletedMatches().length > 0) {
        scan.collectDocuments(segment, summary.deletedMatches(), deleted);
      }
      matchCount += summary.matchCount() - summary.deletedMatches().length;
    }
    matchCount += scan.collectSegments(smallSegments, total, false);
    totalSummarizer.merger().mergeSummary(deletedSummarizer.exporter().get(), ROOT_OWNERS, -1);
    deleted.discard();
    return new Aggregated(total.finish(), matchCount);
  }

  private SegmentSummary updateSummary(Segment segment) throws IOException {
    DeletionLog.Position position = segment.columns().getDeletions().findPosition(segment.reader());
    SegmentSummary cached = summaries.get(position.epoch());
    SegmentSummary summary = cached == null ? null : cached.advanceTo(position, segment, scan);
    if (summary == null) {
      summary = buildSummary(segment, position.count());
      builtCandidateCount += scan.countCandidates(segment);
    } else {
      reusedCandidateCount += scan.countCandidates(segment);
    }
    summaries.put(position.epoch(), summary);
    summaryBytes += summary.getSizeBytes();
    if (summaryBytes > maxSummaryBytes) {
      // The result is not cached, so only one summary at a time takes memory.
      summaries.clear();
    }
    return summary;
  }

  private SegmentSummary buildSummary(Segment segment, int logCount) throws IOException {
    AggregationCollector collector = collectorFactory.get();
    Summarizer summarizer = requireSummarizer(collector);
    long matchCount = scan.collectSegments(List.of(segment), collector, reusedCandidateCount == 0);
    Summary summary = summarizer.exporter().get();
    collector.discard();
    return new SegmentSummary(summary, matchCount, new int[0], logCount);
  }

  private Summarizer requireSummarizer(AggregationCollector collector) throws IOException {
    Summarizer summarizer = collector.findSummarizer(scan.getSearcher());
    if (summarizer == null || !summarizer.key().equals(totalSummarizer.key())) {
      throw new StaleSummaryException("resident data was evicted during the search");
    }
    return summarizer;
  }

  /** Returns the current summaries, with those of open segments that other searches read. */
  Map<DeletionLog.Epoch, SegmentSummary> getSummaries() {
    summaries.keySet().removeIf(DeletionLog.Epoch::hasEnded);
    return Map.copyOf(summaries);
  }

  boolean hasMostlyReused() {
    return reusedCandidateCount > builtCandidateCount;
  }

  boolean isOversized() {
    return summaryBytes > maxSummaryBytes;
  }
}
