package io.cedarline.common.runtime;

import java.time.Duration;

/** Retry delays that double from {@code firstDelay} up to {@code maxDelay}. Not thread-safe. */
public final class Backoff {
  private final Duration firstDelay;
  private final Duration maxDelay;
  private Duration nextDelay;

  public Backoff(Duration firstDelay, Duration maxDelay) {
    this.firstDelay = firstDelay;
    this.maxDelay = maxDelay;
    nextDelay = firstDelay;
  }

  /** Returns the delay before the next retry, and doubles the one after it. */
  public Duration takeDelay() {
    Duration delay = nextDelay;
    Duration doubled = delay.multipliedBy(2);
    nextDelay = doubled.compareTo(maxDelay) < 0 ? doubled : maxDelay;
    return delay;
  }

  public void reset() {
    nextDelay = firstDelay;
  }
}
