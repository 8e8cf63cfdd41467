package io.cedarline.search.aggregation;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.runtime.NodeCounter;
import io.cedarline.common.runtime.NodeCounters;
import io.cedarline.search.batch.FilterKey;
import io.cedarline.search.batch.MatchScan;
import io.cedarline.search.resident.DeletionLog;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * Keeps the {@link SegmentSummary summaries} of repeated aggregations across refreshes. Its results
 * are always current. Thread-safe: searches that race replace each other's valid entries. See
 * journal/facets-at-scale.md.
 */
public final class AggregationCache {
  private static final int MIN_CANDIDATE_COUNT = 8192;

  /** Adding larger summaries saves too little over a scan. */
  private static final int MAX_BYTES_PER_CANDIDATE = 8;

  private static final int MIN_CACHE_TO_ENTRY_RATIO = 16;

  /** After oversized summaries, this many searches do not try again. */
  private static final int OVERSIZED_SKIP_COUNT = 64;

  private static final int ENTRY_OVERHEAD_BYTES = 1024;

  private record Key(UUID indexUuid, FilterKey filter, Object aggregators) {}

  private record Entry(Map<DeletionLog.Epoch, SegmentSummary> summaries, int skipCount) {}

  private final long maxBytes;
  private final NodeCounters counters;
  private final Cache<Key, Entry> entries;

  public AggregationCache(long maxBytes, NodeCounters counters) {
    this.maxBytes = maxBytes;
    this.counters = counters;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .weigher(AggregationCache::weighEntry)
            .executor(Runnable::run)
            .build();
  }

  private static int weighEntry(Key key, Entry entry) {
    long summaryBytes =
        entry.summaries.values().stream().mapToLong(SegmentSummary::getSizeBytes).sum();
    return Math.clamp(
        ENTRY_OVERHEAD_BYTES
            + key.filter.sizeBytes()
            + estimateKeyBytes(key.aggregators)
            + summaryBytes,
        0,
        Integer.MAX_VALUE);
  }

  private static long estimateKeyBytes(Object part) {
    return switch (part) {
      case List<?> parts ->
          Summary.OVERHEAD_BYTES
              + parts.stream().mapToLong(AggregationCache::estimateKeyBytes).sum();
      case FilterKey filter -> filter.sizeBytes();
      default -> Summary.OVERHEAD_BYTES;
    };
  }

  /** Aggregates the matches of {@code scan}, with summaries from the second equal search on. */
  public Aggregated aggregateMatches(
      UUID indexUuid, MatchScan scan, Supplier<AggregationCollector> collectorFactory)
      throws IOException {
    AggregationCollector collector = collectorFactory.get();
    long candidateCount =
        scan.getSegments().stream()
            .mapToLong(scan::countCandidates)
            .filter(count -> count >= SummaryScan.MIN_CANDIDATE_COUNT)
            .sum();
    FilterKey filter = candidateCount < MIN_CANDIDATE_COUNT ? null : scan.findKey();
    Summarizer summarizer = filter == null ? null : collector.findSummarizer(scan.getSearcher());
    if (filter == null || summarizer == null) {
      return collectAll(scan, collector);
    }
    Key key = new Key(indexUuid, filter, summarizer.key());
    Entry entry = entries.getIfPresent(key);
    if (entry == null || entry.skipCount > 0) {
      recordMiss(key, entry == null ? 0 : entry.skipCount - 1);
      return collectAll(scan, collector);
    }
    long maxEntryBytes =
        Math.min(MAX_BYTES_PER_CANDIDATE * candidateCount, maxBytes / MIN_CACHE_TO_ENTRY_RATIO);
    SummaryScan summaries =
        new SummaryScan(
            scan, collectorFactory, collector, summarizer, entry.summaries, maxEntryBytes);
    try {
      Aggregated result = summaries.aggregateMatches();
      if (!scan.getSearcher().hasTimedOut()) {
        entries.put(
            key,
            new Entry(
                summaries.getSummaries(), summaries.isOversized() ? OVERSIZED_SKIP_COUNT : 0));
      }
      counters.add(
          summaries.hasMostlyReused()
              ? NodeCounter.SEARCH_AGGREGATION_CACHE_HITS
              : NodeCounter.SEARCH_AGGREGATION_CACHE_MISSES,
          1);
      return result;
    } catch (StaleSummaryException | CedarlineException e) {
      // Summaries create more buckets than a scan, which may therefore stay within a memory limit.
      collector.discardWithLaterState();
      recordMiss(key, e instanceof StaleSummaryException ? 0 : OVERSIZED_SKIP_COUNT);
      return collectAll(scan, collectorFactory.get());
    }
  }

  private void recordMiss(Key key, int skipCount) {
    counters.add(NodeCounter.SEARCH_AGGREGATION_CACHE_MISSES, 1);
    entries.put(key, new Entry(Map.of(), skipCount));
  }

  private static Aggregated collectAll(MatchScan scan, AggregationCollector collector)
      throws IOException {
    long matchCount = scan.collectSegments(scan.getSegments(), collector, true);
    return new Aggregated(collector.finish(), matchCount);
  }
}
