package io.cedarline.relay;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Sizes transactions so that they commit within their timeout, however low Kafka's throughput is,
 * as under a producer quota. It outlives sessions. Thread-safe: {@code this} guards the state.
 */
final class TransactionLimits {
  private static final int INITIAL_EVENT_COUNT = 16;

  /** The cluster's limit of 4 MiB ends a page first. Fewer transactions mean more throughput. */
  private static final int MAX_EVENT_COUNT = 50_000;

  /** The open transaction of a killed relay blocks readers for this long, unless it restarts. */
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(20);

  /** The default of a broker's {@code transaction.max.timeout.ms}. */
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(15);

  /** Transactions shrink if they take more than the timeout divided by this. */
  private static final int TIMEOUT_MARGIN = 4;

  /** Higher than the growth factor, because a quota also charges for the aborted records. */
  private static final int FAILURE_DIVISOR = 8;

  private final Duration initialTimeout;
  private Duration maxTimeout;
  private Duration timeout;
  private int maxEventCount = INITIAL_EVENT_COUNT;

  /** A {@code configuredTimeout} is never raised. */
  TransactionLimits(Optional<Duration> configuredTimeout) {
    initialTimeout = configuredTimeout.orElse(DEFAULT_TIMEOUT);
    timeout = initialTimeout;
    maxTimeout = configuredTimeout.orElse(MAX_TIMEOUT);
  }

  synchronized int getMaxEventCount() {
    return maxEventCount;
  }

  /** Returns the transaction timeout of the next session. */
  synchronized Duration getTimeout() {
    return timeout;
  }

  /** Halves a timeout that a broker has refused, for good. Returns false if it was never raised. */
  synchronized boolean tryLowerTimeout() {
    if (timeout.equals(initialTimeout)) {
      return false;
    }
    maxTimeout = Collections.max(List.of(timeout.dividedBy(2), initialTimeout));
    timeout = maxTimeout;
    return true;
  }

  synchronized void recordCommit(int eventCount, Duration duration) {
    if (duration.compareTo(timeout.dividedBy(TIMEOUT_MARGIN)) <= 0) {
      maxEventCount = Math.clamp(2L * eventCount, maxEventCount, MAX_EVENT_COUNT);
    } else if (eventCount > 0) {
      maxEventCount = Math.clamp(eventCount / 2, 1, maxEventCount);
    }
  }

  synchronized void recordFailure(int eventCount, Duration duration) {
    if (eventCount > 0) {
      maxEventCount = Math.max(1, eventCount / FAILURE_DIVISOR);
    }
    // One event cannot be divided, so it needs more time.
    if (eventCount == 1 && duration.compareTo(timeout) >= 0) {
      timeout = Collections.min(List.of(timeout.multipliedBy(2), maxTimeout));
    }
  }
}
