package io.cedarline.cluster.search;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The bounded backlog of the search threads. Work that finishes a search runs before work that
 * starts one, so that overload sheds whole searches. Thread-safe; the monitor guards both queues.
 */
final class SearchQueue {
  static final int CAPACITY = 1000;

  /** Slow searches would otherwise fill the capacity, and each would wait for many seconds. */
  private static final Duration MAX_QUERY_DELAY = Duration.ofSeconds(1);

  private record Item(Runnable task, long admittedNanos) {}

  private final Executor executor;
  private final Clock clock;
  private final Queue<Item> queries = new ArrayDeque<>();
  private final Queue<Item> continuations = new ArrayDeque<>();

  SearchQueue(Executor executor, Clock clock) {
    this.executor = executor;
    this.clock = clock;
  }

  <T> CompletableFuture<T> submitQuery(Supplier<T> task) {
    if (isOldestQueryLate()) {
      return reject("a search has waited for over " + MAX_QUERY_DELAY.toSeconds() + " s");
    }
    return submit(queries, task);
  }

  private synchronized boolean isOldestQueryLate() {
    return !queries.isEmpty()
        && clock.getNanoTime() - queries.element().admittedNanos > MAX_QUERY_DELAY.toNanos();
  }

  private static <T> CompletableFuture<T> reject(String cause) {
    return CompletableFuture.failedFuture(
        new CedarlineException(ErrorType.REJECTED, "the search queue is full: " + cause));
  }

  <T> CompletableFuture<T> submitContinuation(Supplier<T> task) {
    return submit(continuations, task);
  }

  private <T> CompletableFuture<T> submit(Queue<Item> queue, Supplier<T> task) {
    CompletableFuture<T> result;
    synchronized (this) {
      if (queue.size() >= CAPACITY) {
        return reject(CAPACITY + " requests wait");
      }
      result =
          CompletableFuture.supplyAsync(
              task, work -> queue.add(new Item(work, clock.getNanoTime())));
    }
    executor.execute(() -> takeNext().run());
    return result;
  }

  private synchronized Runnable takeNext() {
    return (continuations.isEmpty() ? queries : continuations).remove().task;
  }
}
