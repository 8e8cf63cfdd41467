package io.cedarline.tools.bench;

import static java.util.Objects.requireNonNullElse;

import io.cedarline.tools.run.Phase;
import io.cedarline.tools.run.PhaseResult;
import io.cedarline.tools.run.TemporaryCluster;
import io.cedarline.tools.run.WorkloadRun;
import io.cedarline.tools.run.WorkloadRun.Activity;
import io.cedarline.tools.traffic.Pace;
import io.cedarline.tools.workload.BulkJob;
import io.cedarline.tools.workload.SearchKind;
import io.cedarline.tools.workload.SearchMix;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs the phases of a scenario on a loaded index. One thread owns it. */
final class ScenarioRunner {
  private static final int SEARCH_CONCURRENCY = 64;
  private static final int SINGLE_EDIT_CONCURRENCY = 512;
  private static final int BULK_CONCURRENCY = 32;
  private static final int JOB_WRITER_COUNT = 4;
  private static final int CHURN_EDITS_PER_SEARCH = 5;
  private static final int OVERLOAD_FACTOR = 3;

  /** The share of the saturation rate at which latency is measured, unless a rate is given. */
  private static final double OPEN_LOOP_UTILIZATION = 0.5;

  /** The same share of the sustained rate, with {@code --step-rate}. */
  private static final double SUSTAINED_UTILIZATION = 0.6;

  private final ScenarioOptions options;
  private final Sizes sizes;
  private final WorkloadRun run;
  private final @Nullable TemporaryCluster cluster;
  private final PrintWriter progressOutput;
  private final PhaseRecorder recorder;
  private final Figures figures;
  private final List<Exception> errors = new ArrayList<>();

  /** The result of the last rate steps, or 0. */
  private double sustainedRate;

  /** {@code cluster} may be null unless the scenario injects faults. */
  ScenarioRunner(
      ScenarioOptions options,
      Sizes sizes,
      WorkloadRun run,
      PhaseRecorder recorder,
      @Nullable TemporaryCluster cluster,
      PrintWriter progressOutput) {
    this.options = options;
    this.sizes = sizes;
    this.run = run;
    this.recorder = recorder;
    figures = recorder.getFigures();
    this.cluster = cluster;
    this.progressOutput = progressOutput;
  }

  /** Returns the errors that ended a stage early. The later stages and the checks can still run. */
  List<Exception> runScenario() throws InterruptedException {
    run.awaitIdleServer();
    if (options.roundCount == 0) {
      return errors;
    }
    runStage(this::runRounds);
    if (options.scenario == Scenario.PEAK && options.events.faultCommand != null) {
      runStage(
          () -> {
            Pace searchPace = Objects.requireNonNull(recorder.getLastPhase().searchPace());
            new EventRounds(options, sizes, run, recorder, cluster)
                .runRounds(searchPace.requestsPerSecond());
          });
    }
    Integer reshardCount = options.reshardCount;
    if (reshardCount != null) {
      runStage(() -> measureTask("resharding", "reshard", () -> run.reshardIndex(reshardCount)));
    }
    return errors;
  }

  private void runStage(Activity stage) throws InterruptedException {
    try {
      stage.perform();
    } catch (IOException | RuntimeException e) {
      progressOutput.println("A phase failed, and the run continues: " + e);
      errors.add(e);
    }
  }

  private void runUncachedSearchRounds() throws IOException, InterruptedException {
    figures.setNamePrefix("uncached_");
    try {
      run.disableCaches();
      progressOutput.println("Result caches are off.");
      runSearchRounds();
    } finally {
      figures.setNamePrefix("");
      run.restoreCaches();
      progressOutput.println("Result caches are on.");
    }
  }

  private void runRounds() throws IOException, InterruptedException {
    switch (options.scenario) {
      case SLICE, STOREFRONT, PEAK -> {
        if (options.comparesCaches) {
          runStage(this::runUncachedSearchRounds);
        }
        runSearchRounds();
      }
      case EDITS -> {
        runEditRounds("single", 1, SINGLE_EDIT_CONCURRENCY);
        runEditRounds("bulk", sizes.bulkSize(), BULK_CONCURRENCY);
      }
      case HOT -> runEditRounds("hot", sizes.bulkSize(), SINGLE_EDIT_CONCURRENCY);
      case CHURN -> runChurnRounds();
      case BACKLOG -> createFaultRounds().runBacklogRounds(progressOutput);
      case FAILOVER -> createFaultRounds().runFailoverRounds();
      case STEADY -> runSteadyRounds();
      case HOUSEKEEPING -> runHousekeepingRounds();
      case RECOVERY -> createFaultRounds().runRecoveryRounds(measureQuietPhase());
      case OVERLOAD -> runOverloadRounds();
      case EVENTS ->
          new EventRounds(options, sizes, run, recorder, cluster).runRounds(warmUpAndSelectRate());
      case REPRICE -> runJobRounds("reprice", BulkJob.REPRICE);
      case LOAD -> runJobRounds("load", BulkJob.LOAD);
    }
  }

  private void runSearchRounds() throws IOException, InterruptedException {
    Phase saturated = createSaturatedPhase();
    recorder.warmUp(saturated);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult mixed = recorder.measurePhase(saturated);
      Map<SearchMix, PhaseResult> resultsByMix = measureMixes(saturated);
      stepSearchRate(mixed.getSearchesPerSecond());
      double searchRate = selectSearchRate(mixed.getSearchesPerSecond());
      PhaseResult openLoop = recorder.measurePhase(sizes.createMixedPhase("open loop", searchRate));
      PhaseResult editsOnly = measureEditsOnly();
      figures.add("searches_per_second", mixed.getSearchesPerSecond());
      figures.addSearchCost(editsOnly, mixed);
      figures.addEditCost("", editsOnly);
      resultsByMix.forEach((mix, result) -> figures.addMixCost(mix, editsOnly, result));
      Double cpuSeconds = openLoop.serverCpuSeconds();
      if (options.scenario == Scenario.PEAK && cpuSeconds != null) {
        double searchesPerCore = openLoop.searchCount() / cpuSeconds;
        figures.add("searches_per_second_per_busy_core", searchesPerCore);
        // In production a search covers all 400 million listings, and costs that much more.
        double dataShare = (double) sizes.listingCount() / Scenario.PRODUCTION.listingCount();
        figures.add(
            "extrapolated_production_searches_per_second_per_core", searchesPerCore * dataShare);
      }
    }
  }

  private Map<SearchMix, PhaseResult> measureMixes(Phase saturated)
      throws IOException, InterruptedException {
    Map<SearchMix, PhaseResult> resultsByMix = new LinkedHashMap<>();
    for (SearchMix mix : run.getWorkload().profile().getGenerator().getSearchMixes()) {
      resultsByMix.put(mix, recorder.measurePhase(saturated.restrictTo(mix)));
    }
    Duration duration = options.kindDuration;
    if (duration != null) {
      for (SearchKind kind : run.getWorkload().getSearchKinds()) {
        SearchMix mix = SearchMix.ofKind(kind);
        Phase phase = saturated.restrictTo(mix);
        resultsByMix.put(
            mix, recorder.measurePhase(phase, run.createPause(phase.name(), duration)));
      }
    }
    return resultsByMix;
  }

  /** Both rates are fixed, so that two servers do the same work and differ only in its cost. */
  private void runChurnRounds() throws IOException, InterruptedException {
    double searchRate =
        sizes.searchRate() > 0 ? sizes.searchRate() : sizes.editRate() / CHURN_EDITS_PER_SEARCH;
    Phase mixed =
        new Phase(
            "edits and searches",
            sizes.getEditPace(),
            sizes.bulkSize(),
            Pace.createOpenLoop(searchRate),
            false);
    recorder.warmUp(mixed);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult result = recorder.measurePhase(mixed);
      PhaseResult editsOnly = measureEditsOnly();
      figures.addSearchCost(editsOnly, result);
      figures.addEditCost("", editsOnly);
    }
  }

  /**
   * Ends a round. Its CPU time is subtracted from that of searches, so work that is left over from
   * the warm-up, such as compilation, must not fall into it.
   */
  private PhaseResult measureEditsOnly() throws IOException, InterruptedException {
    Phase phase = new Phase("edits only", sizes.getEditPace(), sizes.bulkSize(), null, false);
    return recorder.measureReferencePhase(phase);
  }

  private void runEditRounds(String name, int bulkSize, int defaultConcurrency)
      throws IOException, InterruptedException {
    Pace saturation =
        Pace.createClosedLoop(requireNonNullElse(options.concurrency, defaultConcurrency));
    Phase saturated = new Phase(name + ", saturated", saturation, bulkSize, null, false);
    recorder.warmUp(saturated);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult result = recorder.measurePhase(saturated);
      figures.add(name + "_edits_per_second", result.getEditsPerSecond());
      figures.addEditCost(name + "_", result);
      Pace pace =
          Pace.createOpenLoop(selectRate(sizes.editRate(), result.getEditsPerSecond()) / bulkSize);
      Pace searchPace = sizes.searchRate() > 0 ? Pace.createOpenLoop(sizes.searchRate()) : null;
      recorder.measurePhase(new Phase(name + ", open loop", pace, bulkSize, searchPace, true));
    }
  }

  private FaultRounds createFaultRounds() {
    return new FaultRounds(options, sizes, run, recorder, Objects.requireNonNull(cluster));
  }

  private Phase createSaturatedPhase() {
    Pace saturation =
        Pace.createClosedLoop(requireNonNullElse(options.concurrency, SEARCH_CONCURRENCY));
    return new Phase(
        "saturated searches", sizes.getEditPace(), sizes.bulkSize(), saturation, false);
  }

  private double measureSaturationRate() throws IOException, InterruptedException {
    recorder.warmUp(createSaturatedPhase());
    double rate = recorder.measurePhase(createSaturatedPhase()).getSearchesPerSecond();
    figures.add("searches_per_second", rate);
    stepSearchRate(rate);
    return rate;
  }

  private void stepSearchRate(double saturationRate) throws IOException, InterruptedException {
    if (options.stepsRate) {
      sustainedRate =
          RateSteps.findSustainedRate(
              Math.max(1, saturationRate),
              rate ->
                  RateSteps.meetsLimits(
                      recorder.measureReferencePhase(sizes.createMixedPhase("rate step", rate)),
                      options.latencyAllowance));
      figures.add("sustained_searches_per_second", sustainedRate);
    }
  }

  private double selectSearchRate(double saturationRate) {
    return sizes.searchRate() == 0 && sustainedRate > 0
        ? SUSTAINED_UTILIZATION * sustainedRate
        : selectRate(sizes.searchRate(), saturationRate);
  }

  private double warmUpAndSelectRate() throws IOException, InterruptedException {
    if (sizes.searchRate() == 0 || options.stepsRate) {
      return selectSearchRate(measureSaturationRate());
    }
    recorder.warmUp(sizes.createMixedPhase("quiet", sizes.searchRate()));
    return sizes.searchRate();
  }

  /** Measures the traffic without any event, and returns its search rate. */
  private double measureQuietPhase() throws IOException, InterruptedException {
    double searchRate = warmUpAndSelectRate();
    recorder.measurePhase(sizes.createMixedPhase("quiet", searchRate));
    return searchRate;
  }

  private void runSteadyRounds() throws IOException, InterruptedException {
    measureQuietPhase();
    for (int round = 1; round < options.roundCount; round++) {
      recorder.measurePhase(recorder.getLastPhase());
    }
  }

  private void runOverloadRounds() throws IOException, InterruptedException {
    double saturationRate = Math.max(1, measureSaturationRate());
    double quietRate = selectSearchRate(saturationRate);
    recorder.measurePhase(sizes.createMixedPhase("quiet", quietRate));
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult overload =
          recorder.measurePhase(
              sizes.createMixedPhase("overload", OVERLOAD_FACTOR * saturationRate));
      figures.add(
          "overload_percent_of_saturation", 100 * overload.getSearchesPerSecond() / saturationRate);
      recorder.measurePhase(sizes.createMixedPhase("after overload", quietRate));
    }
  }

  /** {@code --bulk-size} applies to the job. The ordinary edits beside it are single requests. */
  private void runJobRounds(String name, BulkJob kind) throws IOException, InterruptedException {
    Pace editPace = Pace.createOpenLoop(sizes.editRate());
    double searchRate =
        sizes.searchRate() > 0 ? sizes.searchRate() : selectRate(0, measureSaturationRate());
    Phase quiet = new Phase("quiet", editPace, 1, Pace.createOpenLoop(searchRate), true);
    int writerCount = requireNonNullElse(options.concurrency, JOB_WRITER_COUNT);
    Phase busy = quiet.withJob(name, new Phase.Job(kind, writerCount, sizes.bulkSize()));
    recorder.warmUp(quiet);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult reference = recorder.measureReferencePhase(quiet);
      figures.addJobEffects(reference, recorder.measurePhase(busy));
      run.awaitIdleServer();
    }
  }

  private void runHousekeepingRounds() throws IOException, InterruptedException {
    measureQuietPhase();
    for (int round = 0; round < options.roundCount; round++) {
      measureTask("repairing", "repair", () -> run.getIndex().runTask("_repair", ""));
      measureTask("rolling over", "rollover", () -> run.getIndex().runTask("_rollover", "{}"));
    }
  }

  /** Continues the last phase's traffic before, during and after {@code task}. */
  private void measureTask(String phaseName, String taskName, Activity task)
      throws IOException, InterruptedException {
    Phase last = recorder.getLastPhase();
    Duration half = options.duration.dividedBy(2);
    PhaseResult result =
        recorder.measurePhase(
            new Phase(phaseName, last.editPace(), last.bulkSize(), last.searchPace(), true),
            () -> {
              run.createPause("before the " + taskName, half).perform();
              long startNanos = System.nanoTime();
              task.perform();
              figures.addSecondsSince(taskName + "_seconds", startNanos);
              run.createPause("after the " + taskName, half).perform();
            });
    figures.addEventEffects(taskName, recorder.getLastResult(), result);
  }

  private static double selectRate(double givenRate, double saturationRate) {
    return givenRate > 0 ? givenRate : Math.max(1, OPEN_LOOP_UTILIZATION * saturationRate);
  }
}
