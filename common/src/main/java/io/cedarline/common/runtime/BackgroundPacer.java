package io.cedarline.common.runtime;

import java.time.Duration;

/**
 * Limits the processors that a node's large merges, rollovers, repairs and feed snapshots take
 * together. The limit falls while many searches wait for a thread, and otherwise grows until it has
 * no effect. Callers work in steps, and pause after each for as long as the pacer says.
 * Thread-safe.
 */
public final class BackgroundPacer {
  /** A query that waits this long counts in {@link NodeCounter#SEARCH_DELAYED_QUERIES}. */
  public static final long QUERY_DELAY_NANOS = Duration.ofMillis(2).toNanos();

  /** Collector pauses alone delay a few percent. */
  private static final double MAX_DELAYED_SHARE = 0.1;

  private static final int MIN_DELAYED_COUNT = 10;
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
  private static final double DECREASE_FACTOR = 0.7;

  /** With more delayed queries than this the node is saturated, and keeps only the next share. */
  private static final double SATURATED_DELAYED_SHARE = 0.3;

  private static final double MIN_SHARE = 1.0 / 32;

  /** The share of the processors that new work starts with, and keeps short of saturation. */
  private static final double BASE_SHARE = 1.0 / 8;

  private static final double SHARE_INCREMENT = 1.0 / 32;

  private final Clock clock;
  private final NodeCounters counters;
  private final int processorCount;

  // The monitor guards these.
  private double share = BASE_SHARE;
  private long sampleNanos;
  private long sampledQueryCount;
  private long sampledDelayedCount;

  /** When the work so far would have ended, had it run at the limit. */
  private long busyUntilNanos;

  public BackgroundPacer(Clock clock, NodeCounters counters, int processorCount) {
    this.clock = clock;
    this.counters = counters;
    this.processorCount = processorCount;
    sampleNanos = clock.getNanoTime();
    busyUntilNanos = sampleNanos;
  }

  /** Returns the pause after a step that has used {@code cpuNanos}. */
  public synchronized Duration recordStep(long cpuNanos) {
    long now = clock.getNanoTime();
    updateShare(now);
    if (share >= 1 || cpuNanos == 0) {
      return Duration.ZERO;
    }
    long pauseNanos =
        Math.max(busyUntilNanos - now, -cpuNanos) + (long) (cpuNanos / (share * processorCount));
    pauseNanos = Math.min(pauseNanos, MAX_PAUSE.toNanos());
    busyUntilNanos = now + pauseNanos;
    return Duration.ofNanos(Math.max(0, pauseNanos));
  }

  private void updateShare(long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (elapsedNanos < INTERVAL.toNanos()) {
      return;
    }
    long queryCount = counters.getValue(NodeCounter.SEARCH_QUERIES) - sampledQueryCount;
    long delayedCount = counters.getValue(NodeCounter.SEARCH_DELAYED_QUERIES) - sampledDelayedCount;
    if (queryCount == 0) {
      share = 1;
    } else if (elapsedNanos > 2 * MAX_PAUSE.toNanos()) {
      share = BASE_SHARE;
    } else if (delayedCount >= MIN_DELAYED_COUNT && delayedCount > MAX_DELAYED_SHARE * queryCount) {
      boolean isSaturated = delayedCount > SATURATED_DELAYED_SHARE * queryCount;
      double floor = isSaturated ? MIN_SHARE : Math.min(BASE_SHARE, share + SHARE_INCREMENT);
      share = Math.max(floor, share * DECREASE_FACTOR);
    } else {
      share = Math.min(1, share + SHARE_INCREMENT);
    }
    sampleNanos = nowNanos;
    sampledQueryCount += queryCount;
    sampledDelayedCount += delayedCount;
  }
}
