package io.cedarline.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TransactionLimitsTest {
  private final TransactionLimits limits = new TransactionLimits(Optional.empty());

  /** Runs transactions of full pages, and returns how many timed out. */
  private int countTimeouts(int transactionCount, Duration timePerEvent) {
    int timeoutCount = 0;
    for (int i = 0; i < transactionCount; i++) {
      int eventCount = limits.getMaxEventCount();
      Duration duration = timePerEvent.multipliedBy(eventCount);
      if (duration.compareTo(limits.getTimeout()) < 0) {
        limits.recordCommit(eventCount, duration);
      } else {
        limits.recordFailure(eventCount, duration);
        timeoutCount++;
      }
    }
    return timeoutCount;
  }

  @Test
  void refusedTimeoutIsNotRequestedAgain() {
    limits.recordFailure(1, Duration.ofMinutes(1));
    assertThat(limits.getTimeout()).hasSeconds(40);

    assertThat(limits.tryLowerTimeout()).isTrue();
    limits.recordFailure(1, Duration.ofMinutes(1));

    assertThat(limits.getTimeout()).hasSeconds(20);
    assertThat(limits.tryLowerTimeout()).isFalse();
  }

  @Test
  void pageSizeFollowsTheThroughput() {
    assertThat(countTimeouts(50, Duration.ofMillis(16))).isZero();
    assertThat(countTimeouts(15, Duration.ofNanos(10_000))).isZero();
    assertThat(limits.getMaxEventCount()).isEqualTo(50_000);
    assertThat(countTimeouts(50, Duration.ofMillis(16))).isEqualTo(2);
    assertThat(limits.getTimeout()).hasSeconds(20);
  }

  @Test
  void timeoutGrowsUntilOneEventFits() {
    assertThat(countTimeouts(50, Duration.ofSeconds(64))).isEqualTo(4);
    assertThat(limits.getTimeout()).hasSeconds(80);
  }

  @Test
  void configuredTimeoutIsNeverRaised() {
    TransactionLimits configured = new TransactionLimits(Optional.of(Duration.ofSeconds(3)));
    configured.recordFailure(1, Duration.ofMinutes(1));
    assertThat(configured.getTimeout()).hasSeconds(3);
  }
}
