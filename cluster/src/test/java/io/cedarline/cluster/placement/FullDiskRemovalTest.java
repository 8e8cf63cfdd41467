package io.cedarline.cluster.placement;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import java.time.Duration;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FullDiskRemovalTest {
  private static final long MIN_USABLE_BYTES = 512 << 20;

  @Test
  void drainedLeadersAreRemovedWhileAllDisksRefuseWrites() {
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1,
            3,
            SimulatedCluster.Options.createDefault(3).withMinUsableDiskBytes(MIN_USABLE_BYTES));
    UUID indexUuid = cluster.createIndex("items", 12).uuid();
    cluster.runFor(Duration.ofSeconds(10));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().setCapacity(node.getDisk().getUsedBytes() + MIN_USABLE_BYTES * 3 / 4);
    }
    cluster.runFor(Duration.ofSeconds(10));

    cluster.await(
        cluster
            .getProcess(0)
            .getIndices()
            .updateSettings("items", parseJson("{}").put("number_of_replicas", 1), TIMEOUT));
    NodeId drainedNode = cluster.getNode(2).getId();
    cluster.await(cluster.getProcess(0).getPlacement().startDrain(drainedNode, true, TIMEOUT));
    cluster.runFor(Duration.ofMinutes(1));

    assertThat(cluster.getState().getRoutes(indexUuid))
        .hasSize(12)
        .allSatisfy(
            route ->
                assertThat(route.membership().voters())
                    .hasSize(2)
                    .noneMatch(voter -> voter.node().equals(drainedNode)));
  }
}
