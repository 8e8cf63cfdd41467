package io.cedarline.cli.traffic;

import io.cedarline.cli.workload.SearchKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** The latencies, retries and failures of one phase. Thread-safe. */
public final class Measurements {
  private static final int MAX_FAILURE_EXAMPLES = 5;

  /** A distribution of the times from the scheduled send of a request to some event. */
  public static final class Latency {
    private final Histogram microseconds = new ConcurrentHistogram(3);

    /** Records the time from {@code scheduledNanos} until now. */
    void recordSince(long scheduledNanos) {
      microseconds.recordValue((System.nanoTime() - scheduledNanos) / 1000);
    }

    public long getCount() {
      return microseconds.getTotalCount();
    }

    public double getMillisAtPercentile(double percentile) {
      return microseconds.getValueAtPercentile(percentile) / 1000.0;
    }
  }

  private final Latency acknowledgement = new Latency();
  private final Latency delivery = new Latency();
  private final Latency searchability = new Latency();
  private final Map<SearchKind, Latency> searches = new LinkedHashMap<>();
  private final LongAdder retryCount = new LongAdder();
  private final List<String> failureExamples = new ArrayList<>();
  private long failureCount;

  public Measurements(List<SearchKind> searchKinds) {
    for (SearchKind kind : searchKinds) {
      searches.put(kind, new Latency());
    }
  }

  public Latency getAcknowledgement() {
    return acknowledgement;
  }

  public Latency getDelivery() {
    return delivery;
  }

  public Latency getSearchability() {
    return searchability;
  }

  public Set<SearchKind> getSearchKinds() {
    return searches.keySet();
  }

  public Latency getSearch(SearchKind kind) {
    return Objects.requireNonNull(searches.get(kind));
  }

  public long getSearchCount() {
    return searches.values().stream().mapToLong(Latency::getCount).sum();
  }

  void recordRetry() {
    retryCount.increment();
  }

  public long getRetryCount() {
    return retryCount.sum();
  }

  synchronized void recordFailures(long count, String description) {
    failureCount += count;
    if (count > 0 && failureExamples.size() < MAX_FAILURE_EXAMPLES) {
      failureExamples.add(description);
    }
  }

  public synchronized long getFailureCount() {
    return failureCount;
  }

  public synchronized List<String> getFailureExamples() {
    return List.copyOf(failureExamples);
  }
}
