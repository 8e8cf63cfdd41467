package io.cedarline.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.runtime.ThreadPriority;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.common.simulation.SeedRange;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClusterSimulationTest {
  private static final int VARIED_SEED_COUNT = 50;
  private static final Set<String> EXCLUDED_ACTIONS =
      Set.of(System.getProperty("without", "").split(","));

  @Test
  void invariantsHoldUnderRandomFaults() {
    SeedRange.fromProperty("1..3000")
        .runAll(
            seed -> {
              // At normal priority, it starves the paced tasks of the real-process tests beside it.
              ThreadPriority.lowerCurrentThread();
              new ClusterSimulation(seed, EXCLUDED_ACTIONS).run();
            });
  }

  @Test
  void invariantsHoldWithSearchReplicas() {
    SeedRange.fromProperty("1..100")
        .runAll(seed -> new ClusterSimulation(seed, EXCLUDED_ACTIONS, true).run());
  }

  @Test
  @KnownIssue(id = "core-310", message = "a feed lags")
  void snapshotOfSeed900313Finishes() {
    new ClusterSimulation(900_313, EXCLUDED_ACTIONS, true).run();
  }

  @Test
  void invariantsHoldUnderVariedThresholds() {
    SeedRange seeds = SeedRange.fromProperty("1.." + VARIED_SEED_COUNT);
    PathCoverage coverage = new PathCoverage();

    seeds.runAll(seed -> new ClusterSimulation(seed, EXCLUDED_ACTIONS, false, coverage).run());

    // A replay of a few seeds, or one without some actions, need not reach every path.
    if (seeds.size() >= VARIED_SEED_COUNT && System.getProperty("without") == null) {
      assertThat(coverage.listUnreachedPaths())
          .as("unreached paths, beside %s", coverage)
          .isEmpty();
    }
  }

  @Test
  void seedDeterminesTheExecution() {
    new SeedRange(1, 16)
        .runAll(
            seed ->
                assertThat(new ClusterSimulation(seed, EXCLUDED_ACTIONS).run())
                    .isEqualTo(new ClusterSimulation(seed, EXCLUDED_ACTIONS).run()));
  }
}
