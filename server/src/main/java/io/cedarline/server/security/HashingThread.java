package io.cedarline.server.security;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Runs password hashes on one thread, which sleeps as long as it computes, so that they take half a
 * core at most. Its queue is bounded by {@link PasswordChecker} and by the HTTP connection limit.
 */
final class HashingThread implements Executor {
  private final Executor executor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().daemon().name("password-hashing").factory());

  @Override
  public void execute(Runnable task) {
    executor.execute(
        () -> {
          long startNanos = System.nanoTime();
          task.run();
          try {
            Thread.sleep(Duration.ofNanos(System.nanoTime() - startNanos));
          } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
          }
        });
  }
}
