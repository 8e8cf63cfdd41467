package io.cedarline.cli.reconciliation;

import io.cedarline.cli.workload.Workload;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Gives a lower bound on BM25 scores. A server's statistics cover the current titles of one or more
 * shards, and an unknown part of the superseded ones. The bound assumes whichever shard and part
 * lower the score most. Thread-safe.
 */
final class TitleStatistics {
  private static final double K1 = 1.2;
  private static final double B = 0.75;

  private final List<ShardCounts> shards;

  private static final class ShardCounts {
    final LongAdder currentCount = new LongAdder();
    final LongAdder currentLengthSum = new LongAdder();
    final LongAdder supersededCount = new LongAdder();

    /** The versions, current or not, that contain each term. */
    final Map<String, LongAdder> versionCounts = new HashMap<>();

    ShardCounts(Collection<String> terms) {
      terms.forEach(term -> versionCounts.put(term, new LongAdder()));
    }

    double computeMinIdf(String term) {
      long versionCount = Objects.requireNonNull(versionCounts.get(term)).sum();
      return Math.log(Math.max(1, currentCount.sum() / (versionCount + 0.5)));
    }

    double computeMinAverageLength() {
      double lengthSum =
          currentLengthSum.sum() + (double) Workload.MIN_TITLE_LENGTH * supersededCount.sum();
      return Math.max(
          Workload.MIN_TITLE_LENGTH,
          lengthSum / Math.max(1, currentCount.sum() + supersededCount.sum()));
    }
  }

  /** Only {@code terms} can be scored. */
  TitleStatistics(int shardCount, Collection<String> terms) {
    shards = Stream.generate(() -> new ShardCounts(terms)).limit(shardCount).toList();
  }

  void addTitle(int shard, List<String> words, boolean isCurrent) {
    ShardCounts counts = shards.get(shard);
    if (isCurrent) {
      counts.currentCount.increment();
      counts.currentLengthSum.add(words.size());
    } else {
      counts.supersededCount.increment();
    }
    for (int i = 0; i < words.size(); i++) {
      LongAdder versionCount = counts.versionCounts.get(words.get(i));
      if (versionCount != null && words.indexOf(words.get(i)) == i) {
        versionCount.increment();
      }
    }
  }

  long getCurrentCount() {
    return shards.stream().mapToLong(counts -> counts.currentCount.sum()).sum();
  }

  double computeMinScore(List<String> terms, TitleProfile profile) {
    double averageLength =
        shards.stream().mapToDouble(ShardCounts::computeMinAverageLength).min().orElseThrow();
    double lengthPenalty = K1 * (1 - B + B * profile.length() / averageLength);
    double score = 0;
    for (int i = 0; i < terms.size(); i++) {
      String term = terms.get(i);
      double idf =
          shards.stream().mapToDouble(counts -> counts.computeMinIdf(term)).min().orElseThrow();
      int frequency = profile.frequencies().get(i);
      score += idf * frequency / (frequency + lengthPenalty);
    }
    return score;
  }
}
