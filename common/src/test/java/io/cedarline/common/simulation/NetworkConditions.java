package io.cedarline.common.simulation;

import java.time.Duration;

/**
 * The faults of a simulated network. A message takes a random time up to {@code maxLatency} and
 * stays in order with others of its sender, target and lane, unless it is delayed.
 *
 * @param duplicationProbability applies to one-way messages only
 * @param delayProbability the share of messages that take up to {@code maxDelay} longer
 */
public record NetworkConditions(
    Duration maxLatency,
    double lossProbability,
    double duplicationProbability,
    double delayProbability,
    Duration maxDelay) {
  public static final NetworkConditions RELIABLE =
      new NetworkConditions(Duration.ofMillis(1), 0, 0, 0, Duration.ZERO);
}
