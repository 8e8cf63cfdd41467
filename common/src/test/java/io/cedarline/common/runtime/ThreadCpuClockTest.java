package io.cedarline.common.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class ThreadCpuClockTest {
  private long wallNanos;
  private long cpuNanos;
  private int readingCount;

  private long readCpuNanos() {
    readingCount++;
    return cpuNanos;
  }

  @Test
  void fewReadingsGiveAMonotonicTimeWithABoundedError() {
    ThreadCpuClock clock = new ThreadCpuClock(() -> wallNanos, this::readCpuNanos);
    Random random = new Random(1);
    long previousNanos = 0;
    for (int i = 0; i < 10_000; i++) {
      long runNanos = random.nextLong(20_000);
      cpuNanos += runNanos;
      wallNanos += runNanos + (random.nextInt(10) == 0 ? random.nextLong(200_000) : 0);
      long resultNanos = clock.getCpuNanos();
      assertThat(resultNanos)
          .isBetween(cpuNanos, cpuNanos + ThreadCpuClock.MAX_EXTRAPOLATION_NANOS)
          .isGreaterThanOrEqualTo(previousNanos);
      previousNanos = resultNanos;
    }
    assertThat(readingCount).isLessThan(3_000);
  }
}
