package io.cedarline.common.runtime;

/** The two clocks of a node. Thread-safe. No safety property may depend on either. */
public interface Clock {
  /** Returns monotonic time, for timeouts. Values compare only within one process. */
  long getNanoTime();

  /** Returns wall-clock time, which may jump in either direction. */
  long getEpochMillis();

  /** Like {@link #getEpochMillis}, with the precision that the clock has. */
  default long getEpochNanos() {
    return getEpochMillis() * 1_000_000;
  }

  /** Returns the CPU time that {@code thread} has used. Virtual time has none. */
  default long getThreadCpuNanos(Thread thread) {
    return 0;
  }

  /** Returns the time that the JIT compiler has used. Virtual time has none. */
  default long getCompilationNanos() {
    return 0;
  }
}
