package io.cedarline.tools.bench;

import io.cedarline.tools.run.Phase;
import io.cedarline.tools.run.PhaseResult;
import io.cedarline.tools.run.WorkloadRun;
import io.cedarline.tools.run.WorkloadRun.Activity;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs phases, and keeps their results and the figures derived from them. One thread owns it. */
final class PhaseRecorder {
  private final ScenarioOptions options;
  private final WorkloadRun run;
  private final PrintWriter progressOutput;
  private final List<PhaseResult> results = new ArrayList<>();
  private final Figures figures = new Figures();
  private @Nullable Phase lastPhase;
  private @Nullable PhaseResult lastResult;

  PhaseRecorder(ScenarioOptions options, WorkloadRun run, PrintWriter progressOutput) {
    this.progressOutput = progressOutput;
    this.options = options;
    this.run = run;
  }

  List<PhaseResult> getResults() {
    return results;
  }

  Figures getFigures() {
    return figures;
  }

  /** Returns the last phase that {@code measurePhase} ran. */
  Phase getLastPhase() {
    return Objects.requireNonNull(lastPhase);
  }

  /** Returns the result of the last phase that {@code measurePhase} ran without an activity. */
  @Nullable PhaseResult getLastResult() {
    return lastResult;
  }

  /** Its edits are reconciled like any others, but it is not in the report. */
  void warmUp(Phase phase) throws IOException, InterruptedException {
    // The first search of a new shape makes the JVM recompile the search path.
    printResult(
        "Warm-up",
        run.runPhase(phase.withSearchabilityProbe(), run.createPause("warm-up", options.warmup)));
  }

  PhaseResult measurePhase(Phase phase) throws IOException, InterruptedException {
    lastPhase = phase;
    lastResult = measureReferencePhase(phase);
    return lastResult;
  }

  PhaseResult measurePhase(Phase phase, Activity activity)
      throws IOException, InterruptedException {
    lastPhase = phase;
    return recordPhase(phase, activity);
  }

  /** Measures traffic that serves for comparison only, and so does not become the last phase. */
  PhaseResult measureReferencePhase(Phase phase) throws IOException, InterruptedException {
    return recordPhase(phase, run.createPause(phase.name(), options.duration));
  }

  private PhaseResult recordPhase(Phase phase, Activity activity)
      throws IOException, InterruptedException {
    PhaseResult result = run.runPhase(phase, activity);
    results.add(result);
    printResult("Unchecked result", result);
    return result;
  }

  /** The report comes after the checks, and a failure before then must not lose this result. */
  private void printResult(String heading, PhaseResult result) {
    progressOutput.printf(
        "%s, from %s:%n%sSearch counters: %s%n",
        heading,
        Instant.ofEpochMilli(result.startEpochMillis()),
        Report.formatPhase(result),
        result.searchCounters());
    if (result.openLoop()) {
      progressOutput.printf(
          "Missed limits, with an allowance of %d ms: %s%n",
          options.latencyAllowance.toMillis(),
          RateSteps.findMissedLimits(result, options.latencyAllowance));
    }
    progressOutput.flush();
  }
}
