package io.cedarline.common.runtime;

import java.util.function.LongSupplier;

/**
 * The CPU time of the thread that owns it. A reading is a system call, and a query phase needs
 * four. So the thread is assumed to run without a break for a short time after each reading.
 */
final class ThreadCpuClock {
  /** It is also the largest error. */
  static final long MAX_EXTRAPOLATION_NANOS = 50_000;

  private final LongSupplier wallClock;
  private final LongSupplier cpuClock;
  private long readingNanos;
  private long readingCpuNanos;
  private long lastResultNanos;

  ThreadCpuClock(LongSupplier wallClock, LongSupplier cpuClock) {
    this.wallClock = wallClock;
    this.cpuClock = cpuClock;
    readingNanos = wallClock.getAsLong() - MAX_EXTRAPOLATION_NANOS;
  }

  /** Never decreases. */
  long getCpuNanos() {
    long now = wallClock.getAsLong();
    if (now - readingNanos >= MAX_EXTRAPOLATION_NANOS) {
      readingNanos = now;
      readingCpuNanos = cpuClock.getAsLong();
    }
    lastResultNanos = Math.max(lastResultNanos, readingCpuNanos + now - readingNanos);
    return lastResultNanos;
  }
}
