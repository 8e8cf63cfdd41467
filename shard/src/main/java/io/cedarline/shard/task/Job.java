package io.cedarline.shard.task;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Recurring background work, done in bounded steps. Owned by the replica's event loop. */
@FunctionalInterface
public interface Job {
  /** How long a job without work waits before it looks again. */
  Duration IDLE_DELAY = Duration.ofMillis(250);

  /** Does one step, and yields the delay before the next. */
  CompletableFuture<Duration> runStep();

  /** Returns the result of a step that found no work. */
  static CompletableFuture<Duration> skipStep() {
    return CompletableFuture.completedFuture(IDLE_DELAY);
  }
}
