package io.cedarline.client.http;

import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** The retries of one operation, with exponential backoff and jitter. One thread owns it. */
public final class Retries {
  private static final long FIRST_DELAY_MILLIS = 50;
  private static final long MAX_DELAY_MILLIS = 2000;

  private final NodeSelector selector;
  private final RetryPolicy policy;
  private final long startNanos = System.nanoTime();
  private long delayMillis = FIRST_DELAY_MILLIS;
  private URI attemptUrl;

  public Retries(ApiClient client, RetryPolicy policy) {
    selector = client.getSelector();
    attemptUrl = selector.getNextNode();
    this.policy = policy;
  }

  /** Sleeps before the next attempt, or returns false if the policy's timeout has elapsed. */
  public boolean awaitRetry(String problem) throws InterruptedIOException {
    long sleepMillis = ThreadLocalRandom.current().nextLong(delayMillis / 2, delayMillis + 1);
    Duration nextStart = Duration.ofNanos(System.nanoTime() - startNanos).plusMillis(sleepMillis);
    if (nextStart.compareTo(policy.timeout()) > 0) {
      return false;
    }
    policy.listener().accept(problem);

    selector.advanceFrom(attemptUrl);
    delayMillis = Math.min(2 * delayMillis, MAX_DELAY_MILLIS);
    try {
      Thread.sleep(sleepMillis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted before a retry of: " + problem);
    }
    attemptUrl = selector.getNextNode();
    return true;
  }
}
