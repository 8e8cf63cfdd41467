package io.cedarline.tools.bench;

import io.cedarline.tools.run.LatencySummary;
import io.cedarline.tools.run.PhaseResult;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Finds the highest open-loop search rate that meets every latency limit without a failure. */
final class RateSteps {
  /** Each step halves the interval, so the result is exact to 1/16 of the saturation rate. */
  private static final int STEP_COUNT = 4;

  /** Runs one phase at {@code searchRate}. */
  interface Step {
    boolean isSustained(double searchRate) throws IOException, InterruptedException;
  }

  private RateSteps() {}

  /** Returns a rate that {@code step} has sustained, or 0 if there is none. */
  static double findSustainedRate(double saturationRate, Step step)
      throws IOException, InterruptedException {
    double sustainedRate = 0;
    for (int i = 1; i <= STEP_COUNT; i++) {
      double rate = sustainedRate + saturationRate / (1 << i);
      if (step.isSustained(rate)) {
        sustainedRate = rate;
      }
    }
    return sustainedRate;
  }

  static boolean meetsLimits(PhaseResult phase, Duration allowance) {
    return findMissedLimits(phase, allowance).isEmpty();
  }

  /** Returns the name of each latency above its limit, and "failures" if a request failed. */
  static List<String> findMissedLimits(PhaseResult phase, Duration allowance) {
    Stream<String> latencyNames =
        phase.latencies().stream()
            .filter(
                latency ->
                    latency.p99Millis()
                        > (double) (latency.p99LimitMillis() + allowance.toMillis()))
            .map(LatencySummary::name);
    return Stream.concat(
            latencyNames, phase.failureCount() > 0 ? Stream.of("failures") : Stream.empty())
        .toList();
  }
}
