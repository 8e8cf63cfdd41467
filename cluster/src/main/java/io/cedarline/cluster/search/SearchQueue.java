package io.cedarline.cluster.search;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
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

  private final Executor executor;
  private final Queue<Runnable> queries = new ArrayDeque<>();
  private final Queue<Runnable> continuations = new ArrayDeque<>();

  SearchQueue(Executor executor) {
    this.executor = executor;
  }

  <T> CompletableFuture<T> submitQuery(Supplier<T> task) {
    return submit(queries, task);
  }

  <T> CompletableFuture<T> submitContinuation(Supplier<T> task) {
    return submit(continuations, task);
  }

  private <T> CompletableFuture<T> submit(Queue<Runnable> queue, Supplier<T> task) {
    CompletableFuture<T> result;
    synchronized (this) {
      if (queue.size() >= CAPACITY) {
        return CompletableFuture.failedFuture(
            new CedarlineException(
                ErrorType.REJECTED, "the search queue is full, at " + CAPACITY + " requests"));
      }
      result = CompletableFuture.supplyAsync(task, queue::add);
    }
    executor.execute(() -> takeNext().run());
    return result;
  }

  private synchronized Runnable takeNext() {
    return continuations.isEmpty() ? queries.remove() : continuations.remove();
  }
}
