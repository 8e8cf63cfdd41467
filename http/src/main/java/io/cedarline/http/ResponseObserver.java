package io.cedarline.http;

import org.jspecify.annotations.Nullable;

/** Is told of every response, on the connection's thread, so it must be fast. */
@FunctionalInterface
public interface ResponseObserver {
  /**
   * Records a response that is about to be sent.
   *
   * @param route null if the request was refused before it had a route
   * @param elapsedNanos the time since the request's headers were read; 0 without a route
   */
  void recordResponse(@Nullable Route route, int status, long elapsedNanos);
}
