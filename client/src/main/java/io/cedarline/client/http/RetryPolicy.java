package io.cedarline.client.http;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long an operation is retried.
 *
 * @param timeout no attempt starts later than this after the first
 * @param listener receives the description of each failure that is retried
 */
public record RetryPolicy(Duration timeout, Consumer<String> listener) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetryPolicy.class);

  /** Returns a policy that logs failures at debug level, since the caller gets the last one. */
  public static RetryPolicy withTimeout(Duration timeout) {
    return new RetryPolicy(timeout, problem -> LOGGER.debug("{}; retrying", problem));
  }

  public static RetryPolicy withoutTimeout(Consumer<String> listener) {
    return new RetryPolicy(ChronoUnit.FOREVER.getDuration(), listener);
  }

  /** Returns whether the same request can succeed later or on another node. */
  public static boolean isRetryable(int status) {
    return status == 408 || status == 429 || status >= 500;
  }
}
