package io.cedarline.cluster.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.common.runtime.LevelRange;
import java.util.List;

/** Repeats the inherited tests on upgraded nodes, before the feature level is raised to 4. */
class UpgradedClockStepTest extends CommonClockStepTest {
  @Override
  SimulatedCluster startCluster() {
    SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Options.createDefault(3));
    for (int i = 0; i < 3; i++) {
      restartWithLevels(
          cluster.addNode(null), new LevelRange(FeatureLevel.SECOND, FeatureLevel.THIRD));
    }
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    for (SimulatedNode node : cluster.getNodes()) {
      restartWithLevels(node, LevelRange.SUPPORTED);
      cluster.awaitAllNodes();
    }
    assertThat(cluster.getState().featureLevel()).isEqualTo(FeatureLevel.THIRD);
    return cluster;
  }

  private static void restartWithLevels(SimulatedNode node, LevelRange levels) {
    node.kill();
    node.setSupportedLevels(levels);
    node.start();
  }
}
