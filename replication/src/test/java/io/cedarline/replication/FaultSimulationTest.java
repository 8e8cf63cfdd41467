package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The properties {@code simulation.firstSeed} and {@code simulation.seedCount} select the seeds.
 */
class FaultSimulationTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("simulation.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("simulation.seedCount", 100));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void keepsAcknowledgedWritesUnderFaults(long seed) {
    new FaultSimulation(seed).run();
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(new FaultSimulation(7).run()).isEqualTo(new FaultSimulation(7).run());
  }
}
