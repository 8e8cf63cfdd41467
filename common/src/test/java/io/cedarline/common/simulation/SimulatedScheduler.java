package io.cedarline.common.simulation;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Runs tasks in virtual time, on the one thread that calls its run methods. */
public final class SimulatedScheduler {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);

  private record Event(long timeNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nowNanos;
  private long nextSequence;
  private long traceHash;

  public SimulatedScheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Returns the virtual time since the start of the simulation. */
  public long getNanoTime() {
    return nowNanos;
  }

  /** Returns an independent generator that derives from the seed. */
  public RandomGenerator createRandom() {
    return random.split();
  }

  public void schedule(Duration delay, Runnable task) {
    scheduleAt(nowNanos + delay.toNanos(), task);
  }

  /** Schedules {@code task}. Tasks with equal times run in submission order. */
  public void scheduleAt(long timeNanos, Runnable task) {
    events.add(new Event(Math.max(timeNanos, nowNanos), nextSequence++, task));
  }

  /** Mixes {@code value} into the trace hash. */
  public void addToTrace(long value) {
    traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9e3779b97f4a7c15L;
  }

  /** Returns a hash of the execution so far, which is equal for runs with equal seeds. */
  public long getTraceHash() {
    return traceHash;
  }

  public void runFor(Duration duration) {
    tryRunUntil(() -> false, duration);
  }

  /** Runs until {@code condition} holds after a task, or returns false after {@code timeout}. */
  public boolean tryRunUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().timeNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.timeNanos();
      addToTrace(nowNanos);
      event.task().run();
    }
    return true;
  }

  /** Runs until {@code condition} holds, and fails after {@code timeout} of virtual time. */
  public void runUntil(BooleanSupplier condition, Duration timeout) {
    if (!tryRunUntil(condition, timeout)) {
      throw new AssertionError("the condition is still false after " + timeout);
    }
  }

  /** Runs until {@code condition} holds, and fails after two virtual minutes. */
  public void runUntil(BooleanSupplier condition) {
    runUntil(condition, DEFAULT_TIMEOUT);
  }

  /** Runs until {@code future} is done, and returns or throws what its {@code join} does. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }
}
