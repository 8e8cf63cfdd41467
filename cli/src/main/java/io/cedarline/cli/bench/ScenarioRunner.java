package io.cedarline.cli.bench;

import static java.util.Objects.requireNonNullElse;

import io.cedarline.cli.launcher.LinkProxies;
import io.cedarline.cli.launcher.ManagedProcess;
import io.cedarline.cli.run.Feed;
import io.cedarline.cli.run.Phase;
import io.cedarline.cli.run.PhaseResult;
import io.cedarline.cli.run.TemporaryCluster;
import io.cedarline.cli.run.Waiting;
import io.cedarline.cli.run.WorkloadRun;
import io.cedarline.cli.run.WorkloadRun.Activity;
import io.cedarline.cli.support.ProgressBar;
import io.cedarline.cli.traffic.Pace;
import io.cedarline.cli.workload.SearchKind;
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
  private static final int CHURN_EDITS_PER_SEARCH = 5;

  /** The share of the saturation rate at which latency is measured, unless a rate is given. */
  private static final double OPEN_LOOP_UTILIZATION = 0.5;

  /** A sink has caught up once it holds all that was saved this long ago. */
  private static final Duration CAUGHT_UP_LAG = Duration.ofMillis(100);

  private final ScenarioOptions options;
  private final Sizes sizes;
  private final WorkloadRun run;
  private final @Nullable TemporaryCluster cluster;
  private final PrintWriter progressOutput;
  private final List<PhaseResult> results = new ArrayList<>();
  private final Figures figures = new Figures();
  private @Nullable Phase lastPhase;

  /** {@code cluster} may be null unless the scenario injects faults. */
  ScenarioRunner(
      ScenarioOptions options,
      Sizes sizes,
      WorkloadRun run,
      @Nullable TemporaryCluster cluster,
      PrintWriter progressOutput) {
    this.options = options;
    this.sizes = sizes;
    this.run = run;
    this.cluster = cluster;
    this.progressOutput = progressOutput;
  }

  List<PhaseResult> getResults() {
    return results;
  }

  Figures getFigures() {
    return figures;
  }

  void runScenario() throws IOException, InterruptedException {
    run.awaitIdleServer();
    if (options.roundCount == 0) {
      return;
    }
    switch (options.scenario) {
      case SLICE, PEAK -> runSearchRounds();
      case EDITS -> {
        runEditRounds("single", 1, SINGLE_EDIT_CONCURRENCY);
        runEditRounds("bulk", sizes.bulkSize(), BULK_CONCURRENCY);
      }
      case HOT -> runEditRounds("hot", sizes.bulkSize(), SINGLE_EDIT_CONCURRENCY);
      case CHURN -> runChurnRounds();
      case BACKLOG -> runBacklogRounds();
      case FAILOVER -> runFailoverRounds();
    }
    if (options.reshardCount != null) {
      runReshard(options.reshardCount);
    }
  }

  private void runSearchRounds() throws IOException, InterruptedException {
    Pace saturation =
        Pace.createClosedLoop(requireNonNullElse(options.concurrency, SEARCH_CONCURRENCY));
    Phase saturated =
        new Phase("saturated searches", getEditPace(), sizes.bulkSize(), saturation, false);
    warmUp(saturated);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult mixed = measurePhase(saturated);
      Map<SearchKind, PhaseResult> resultsByKind = measureKinds(saturated);
      double searchRate = selectRate(sizes.searchRate(), mixed.getSearchesPerSecond());
      PhaseResult openLoop = measurePhase(createMixedPhase("open loop", searchRate));
      PhaseResult editsOnly = measureEditsOnly();
      figures.add("searches_per_second", mixed.getSearchesPerSecond());
      figures.addSearchCost(editsOnly, mixed);
      figures.addEditCost("", editsOnly);
      resultsByKind.forEach((kind, result) -> figures.addKindCost(kind, editsOnly, result));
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

  private Map<SearchKind, PhaseResult> measureKinds(Phase saturated)
      throws IOException, InterruptedException {
    Map<SearchKind, PhaseResult> resultsByKind = new LinkedHashMap<>();
    Duration duration = options.kindDuration;
    if (duration != null) {
      for (SearchKind kind : run.getWorkload().getSearchKinds()) {
        Phase phase = saturated.restrictTo(kind);
        resultsByKind.put(kind, measurePhase(phase, run.createPause(phase.name(), duration)));
      }
    }
    return resultsByKind;
  }

  /** Both rates are fixed, so that two servers do the same work and differ only in its cost. */
  private void runChurnRounds() throws IOException, InterruptedException {
    double searchRate =
        sizes.searchRate() > 0 ? sizes.searchRate() : sizes.editRate() / CHURN_EDITS_PER_SEARCH;
    Phase mixed =
        new Phase(
            "edits and searches",
            getEditPace(),
            sizes.bulkSize(),
            Pace.createOpenLoop(searchRate),
            false);
    warmUp(mixed);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult result = measurePhase(mixed);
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
    Phase phase = new Phase("edits only", getEditPace(), sizes.bulkSize(), null, false);
    results.add(run.runPhase(phase, run.createPause(phase.name(), options.duration)));
    return results.getLast();
  }

  private void runEditRounds(String name, int bulkSize, int defaultConcurrency)
      throws IOException, InterruptedException {
    Pace saturation =
        Pace.createClosedLoop(requireNonNullElse(options.concurrency, defaultConcurrency));
    Phase saturated = new Phase(name + ", saturated", saturation, bulkSize, null, false);
    warmUp(saturated);
    for (int round = 0; round < options.roundCount; round++) {
      PhaseResult result = measurePhase(saturated);
      figures.add(name + "_edits_per_second", result.getEditsPerSecond());
      figures.addEditCost(name + "_", result);
      Pace pace =
          Pace.createOpenLoop(selectRate(sizes.editRate(), result.getEditsPerSecond()) / bulkSize);
      Pace searchPace = sizes.searchRate() > 0 ? Pace.createOpenLoop(sizes.searchRate()) : null;
      measurePhase(new Phase(name + ", open loop", pace, bulkSize, searchPace, true));
    }
  }

  private void runBacklogRounds() throws IOException, InterruptedException {
    ManagedProcess queue = Objects.requireNonNull(cluster).getSecondQueue();
    Feed feed = run.getFeeds().getLast();
    // The topic is read for the reconciliation only, so that it adds nothing to the latencies.
    feed.getReader().setSuspended(true);
    warmUp(createMixedPhase("healthy", sizes.searchRate()));
    for (int round = 0; round < options.roundCount; round++) {
      long deliveredCount = feed.fetchTopicLength();
      queue.kill();
      measurePhase(
          createMixedPhase("sink down", sizes.searchRate()), () -> awaitBacklog(deliveredCount));
      measurePhase(
          createMixedPhase("draining", sizes.searchRate()),
          () -> {
            figures.add("backlog_events", (double) (run.getSavedEditCount() - deliveredCount));
            queue.start();
            queue.awaitReady();
            figures.add("drain_seconds", awaitDrain(feed).toMillis() / 1000.0);
          });
    }
  }

  private void awaitBacklog(long deliveredCount) throws InterruptedException {
    try (ProgressBar progress =
        new ProgressBar(progressOutput, "sink down", options.backlogEventCount)) {
      long backlogCount = 0;
      while (backlogCount < options.backlogEventCount) {
        Thread.sleep(CAUGHT_UP_LAG);
        long newCount = run.getSavedEditCount() - deliveredCount;
        progress.advance(newCount - backlogCount);
        backlogCount = newCount;
      }
    }
  }

  private Duration awaitDrain(Feed feed) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Waiting.waitUntil(
        "the sink has caught up",
        () -> {
          long savedCount = run.getSavedEditCount();
          Thread.sleep(CAUGHT_UP_LAG);
          return feed.fetchTopicLength() >= savedCount;
        });
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private void runFailoverRounds() throws IOException, InterruptedException {
    warmUp(createMixedPhase("healthy", sizes.searchRate()));
    for (int round = 0; round < options.roundCount; round++) {
      ManagedProcess killed = Objects.requireNonNull(cluster).findLeader(run.getIndex());
      measureFault("killed", killed::kill, killed::start);
      ManagedProcess frozen = cluster.findLeader(run.getIndex());
      measureFault("frozen", frozen::pause, frozen::resume);
      String isolated = cluster.findLeader(run.getIndex()).getName();
      LinkProxies proxies = cluster.getProxies();
      measureFault(
          "isolated", () -> proxies.isolateNode(isolated), () -> proxies.reconnectNode(isolated));
    }
  }

  /** The phase covers the time before the fault, the fault, and the node's recovery. */
  private void measureFault(String name, Activity fault, Activity recovery)
      throws IOException, InterruptedException {
    Duration third = options.duration.dividedBy(3);
    PhaseResult result =
        measurePhase(
            createMixedPhase("leader " + name, sizes.searchRate()),
            () -> {
              Thread.sleep(third);
              fault.perform();
              run.createPause("leader " + name, third).perform();
              recovery.perform();
              run.createPause("recovering", third).perform();
              run.getIndex().awaitGreen();
            });
    figures.add("leader_" + name + "_max_write_millis", result.getMaxAcknowledgementMillis());
  }

  private void runReshard(int shardCount) throws IOException, InterruptedException {
    Phase last = Objects.requireNonNull(lastPhase);
    Duration half = options.duration.dividedBy(2);
    PhaseResult result =
        measurePhase(
            new Phase("resharding", last.editPace(), last.bulkSize(), last.searchPace(), true),
            () -> {
              run.createPause("before the split", half).perform();
              figures.add("reshard_seconds", run.reshardIndex(shardCount).toMillis() / 1000.0);
              run.createPause("after the split", half).perform();
            });
    figures.add("reshard_max_write_millis", result.getMaxAcknowledgementMillis());
  }

  private Pace getEditPace() {
    return Pace.createOpenLoop(sizes.editRate() / sizes.bulkSize());
  }

  private Phase createMixedPhase(String name, double searchRate) {
    return new Phase(name, getEditPace(), sizes.bulkSize(), Pace.createOpenLoop(searchRate), true);
  }

  private static double selectRate(double givenRate, double saturationRate) {
    return givenRate > 0 ? givenRate : Math.max(1, OPEN_LOOP_UTILIZATION * saturationRate);
  }

  /** Its edits are reconciled like any others, but nothing else of it is reported. */
  private void warmUp(Phase phase) throws IOException, InterruptedException {
    // The first search of a new shape makes the JVM recompile the search path.
    run.runPhase(phase.withSearchabilityProbe(), run.createPause("warm-up", options.warmup));
  }

  private PhaseResult measurePhase(Phase phase) throws IOException, InterruptedException {
    return measurePhase(phase, run.createPause(phase.name(), options.duration));
  }

  private PhaseResult measurePhase(Phase phase, Activity activity)
      throws IOException, InterruptedException {
    PhaseResult result = run.runPhase(phase, activity);
    results.add(result);
    lastPhase = phase;
    return result;
  }
}
