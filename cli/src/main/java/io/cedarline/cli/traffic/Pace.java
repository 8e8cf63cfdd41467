package io.cedarline.cli.traffic;

/**
 * When requests are sent.
 *
 * @param requestsPerSecond the mean rate of a Poisson process, or infinity for a closed loop
 * @param concurrency the most requests in flight
 */
public record Pace(double requestsPerSecond, int concurrency) {
  private static final int OPEN_LOOP_CONCURRENCY = 1024;

  public Pace {
    if (!(requestsPerSecond > 0) || concurrency < 1) {
      throw new IllegalArgumentException(
          "the rate ("
              + requestsPerSecond
              + ") and concurrency ("
              + concurrency
              + ") must be positive");
    }
  }

  /** Sends on a schedule that does not depend on the responses. */
  public static Pace createOpenLoop(double requestsPerSecond) {
    return new Pace(requestsPerSecond, OPEN_LOOP_CONCURRENCY);
  }

  /** Sends the next request as soon as one is answered, which saturates the server. */
  public static Pace createClosedLoop(int concurrency) {
    return new Pace(Double.POSITIVE_INFINITY, concurrency);
  }

  public boolean isOpenLoop() {
    return Double.isFinite(requestsPerSecond);
  }
}
