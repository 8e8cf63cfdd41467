package io.cedarline.transport;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The responses to requests that arrived together. They leave together once the last is ready, with
 * one wake-up and one packet. A timer sends those that a slow request would hold up. Thread-safe.
 */
final class ResponseBatch implements Executor {
  static final long INITIAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final EventExecutor loop;

  // Guarded by this.
  private List<Runnable> writes = new ArrayList<>();
  private long firstReadyNanos;
  private int pendingCount;
  private boolean sealed;

  /** The loop owns it. */
  private @Nullable Future<?> timer;

  ResponseBatch(EventExecutor loop) {
    this.loop = loop;
  }

  /** Announces one call of {@link #execute}. */
  synchronized void addRequest() {
    pendingCount++;
  }

  /** Call it on the loop, after the last {@link #addRequest}. */
  synchronized void seal() {
    sealed = true;
    if (pendingCount == 0) {
      loop.execute(this::writeResponses);
    } else if (pendingCount + writes.size() > 1) {
      scheduleWrite(INITIAL_DELAY_NANOS);
    }
  }

  /** Runs {@code write} on the loop, together with the others. */
  @Override
  public void execute(Runnable write) {
    boolean isLast;
    synchronized (this) {
      if (writes.isEmpty()) {
        firstReadyNanos = loop.ticker().nanoTime();
      }
      writes.add(write);
      isLast = --pendingCount == 0 && sealed;
    }
    if (isLast) {
      loop.execute(this::writeResponses);
    }
  }

  private void scheduleWrite(long delayNanos) {
    timer =
        loop.schedule(() -> writeDelayedResponses(delayNanos), delayNanos, TimeUnit.NANOSECONDS);
  }

  /** The delay counts from the first response, so a wait in a queue does not divide the batch. */
  private void writeDelayedResponses(long lastDelayNanos) {
    long remainingNanos = computeRemainingNanos();
    if (remainingNanos > 0) {
      scheduleWrite(remainingNanos);
    } else if (writeResponses() > 1) {
      scheduleWrite(Math.max(INITIAL_DELAY_NANOS, lastDelayNanos + lastDelayNanos / 8));
    }
  }

  private synchronized long computeRemainingNanos() {
    return writes.isEmpty() ? 0 : firstReadyNanos + INITIAL_DELAY_NANOS - loop.ticker().nanoTime();
  }

  /** Returns the number of responses that were not ready. */
  private int writeResponses() {
    List<Runnable> ready;
    int remainingCount;
    synchronized (this) {
      ready = writes;
      writes = new ArrayList<>();
      remainingCount = pendingCount;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    ready.forEach(Runnable::run);
    return remainingCount;
  }
}
