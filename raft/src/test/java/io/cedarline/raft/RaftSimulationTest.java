package io.cedarline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.simulation.SeedRange;
import org.junit.jupiter.api.Test;

class RaftSimulationTest {
  @Test
  void invariantsHoldUnderRandomFaults() {
    SeedRange.fromProperty("1..10000").runAll(seed -> RaftSimulation.create(seed).run());
  }

  @Test
  void invariantsHoldBetweenTwoAndThreeVoters() {
    SeedRange.fromProperty("1..15000")
        .runAll(seed -> RaftSimulation.createWithTwoVoters(seed).run());
  }

  @Test
  void seedDeterminesTheExecution() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(RaftSimulation.create(seed).run())
          .isEqualTo(RaftSimulation.create(seed).run())
          .isNotEqualTo(RaftSimulation.create(seed + 1).run());
    }
  }
}
