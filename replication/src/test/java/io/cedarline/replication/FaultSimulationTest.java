package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.simulation.SeedRange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The property {@code seeds} selects the seeds. */
class FaultSimulationTest {
  static LongStream listSeeds() {
    return SeedRange.fromProperty("0..99").stream();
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
