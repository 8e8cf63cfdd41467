package io.cedarline.queue;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The long-poll reads that wait for events, by topic name. Thread-safe. */
final class AppendWaiters {
  private static final int MAX_WAITER_COUNT = 4096;

  private record Waiter(BooleanSupplier isReady, CompletableFuture<Void> future) {}

  /** Guarded by {@code this}, as is {@link #waiterCount}. */
  private final Map<String, Set<Waiter>> waitersByTopic = new HashMap<>();

  private int waiterCount;

  /**
   * Completes when {@code isReady} holds, now or after an append, or after {@code timeout}. A
   * caller that completes the result ends the wait.
   */
  synchronized CompletableFuture<Void> awaitAppend(
      String topic, BooleanSupplier isReady, Duration timeout) {
    if (timeout.isZero() || isReady.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiterCount >= MAX_WAITER_COUNT) {
      throw new CedarlineException(
          ErrorType.REJECTED, MAX_WAITER_COUNT + " reads are already waiting for events");
    }
    Waiter waiter = new Waiter(isReady, new CompletableFuture<>());
    waitersByTopic.computeIfAbsent(topic, _ -> new HashSet<>()).add(waiter);
    waiterCount++;
    waiter
        .future()
        .completeOnTimeout(null, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((_, _) -> removeWaiter(topic, waiter));
    return waiter.future();
  }

  private synchronized void removeWaiter(String topic, Waiter waiter) {
    waiterCount--;
    waitersByTopic.computeIfPresent(
        topic,
        (_, waiters) -> {
          waiters.remove(waiter);
          return waiters.isEmpty() ? null : waiters;
        });
  }

  synchronized void notifyAppend(String topic) {
    for (Waiter waiter : List.copyOf(waitersByTopic.getOrDefault(topic, Set.of()))) {
      if (waiter.isReady().getAsBoolean()) {
        waiter.future().complete(null);
      }
    }
  }
}
