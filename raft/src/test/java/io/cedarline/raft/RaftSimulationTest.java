package io.cedarline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.simulation.SeedRange;
import org.junit.jupiter.api.Test;

class RaftSimulationTest {
  @Test
  void invariantsHoldUnderRandomFaults() {
    SeedRange.fromProperty("1..10000").runAll(seed -> new RaftSimulation(seed).run());
  }

  @Test
  void seedDeterminesTheExecution() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(new RaftSimulation(seed).run())
          .isEqualTo(new RaftSimulation(seed).run())
          .isNotEqualTo(new RaftSimulation(seed + 1).run());
    }
  }
}
