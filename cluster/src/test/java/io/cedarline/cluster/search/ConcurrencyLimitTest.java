package io.cedarline.cluster.search;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ConcurrencyLimitTest {
  private static final long INTERVAL_NANOS = ConcurrencyLimit.INTERVAL.toNanos();

  private final ConcurrencyLimit limit = new ConcurrencyLimit(-10 * INTERVAL_NANOS);
  private long nowNanos;

  /** Completes as many searches as the limit allows, of which every 50th found an idle thread. */
  private void runIntervals(int count, long latencyNanos) {
    for (int interval = 0; interval < count; interval++) {
      nowNanos += INTERVAL_NANOS;
      for (int i = 1; i <= limit.getLimit(); i++) {
        limit.recordSuccess(i % 50 == 0 ? 0 : latencyNanos, nowNanos - latencyNanos, nowNanos);
      }
      limit.updateLimit(nowNanos, limit.getLimit());
    }
  }

  @Test
  void coordinatorWithManySearchesYieldsAlthoughSomeDoNotWait() {
    runIntervals(20, INTERVAL_NANOS);
    assertThat(limit.getLimit()).isLessThan(10);
  }

  /** Nodes complete 300 searches in each interval, which spend 20 ms outside their queues. */
  @Test
  void lateSamplesOfABacklogLeaveTheConcurrencyThatTheNodesUse() {
    long serviceNanos = INTERVAL_NANOS / 5;
    for (int interval = 0; interval < 20; interval++) {
      nowNanos += INTERVAL_NANOS;
      for (int i = 0; i < 300; i++) {
        limit.recordSuccess(
            10 * INTERVAL_NANOS - serviceNanos, nowNanos - 10 * INTERVAL_NANOS, nowNanos);
      }
      limit.updateLimit(nowNanos, ConcurrencyLimit.MAX_LIMIT);
      assertThat(limit.getLimit()).isGreaterThan(60);
    }
    assertThat(limit.getLimit()).isLessThan(150);
  }
}
