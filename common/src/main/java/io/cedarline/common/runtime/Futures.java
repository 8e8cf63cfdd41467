package io.cedarline.common.runtime;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;

/** Utility methods for {@link CompletableFuture}. */
public final class Futures {
  private Futures() {}

  /** Returns the failure inside the wrappers that future stages add. */
  public static Throwable unwrap(Throwable failure) {
    Throwable current = failure;
    while ((current instanceof CompletionException || current instanceof ExecutionException)
        && current.getCause() != null) {
      current = current.getCause();
    }
    return current;
  }

  /** Completes when all {@code futures} have, with their results in order or with a failure. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  /** Completes on {@code loop} after {@code duration}. */
  public static CompletableFuture<Void> delay(EventLoop loop, Duration duration) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    loop.schedule(duration, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Completes {@code target} with the result or the unwrapped failure of {@code source}. */
  public static <T> void forward(CompletableFuture<T> source, CompletableFuture<T> target) {
    source.whenComplete(
        (result, failure) -> {
          if (failure == null) {
            target.complete(result);
          } else {
            target.completeExceptionally(unwrap(failure));
          }
        });
  }
}
