package io.cedarline.cluster.startup;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.replication.ReplicaState;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeStartupTest {
  private static final int CLUSTER_SIZE = 3;

  private final SimulatedCluster cluster =
      new SimulatedCluster(1, SimulatedCluster.Options.createDefault(CLUSTER_SIZE));

  private SimulatedNode startCluster(boolean large) {
    if (large) {
      cluster.enableWarmUp();
    }
    for (int i = 0; i < CLUSTER_SIZE; i++) {
      cluster.addNode(null);
    }
    cluster
        .getNodes()
        .forEach(node -> assertThat(awaitReadiness(node)).isLessThan(Duration.ofSeconds(1)));
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    cluster.createIndex("items", 6);
    cluster.awaitStatus(HealthStatus.GREEN);
    return cluster.getNode(CLUSTER_SIZE - 1);
  }

  private Duration awaitReadiness(SimulatedNode node) {
    long startNanos = cluster.getScheduler().getNanoTime();
    cluster.await(node.getProcess().awaitReadiness());
    return Duration.ofNanos(cluster.getScheduler().getNanoTime() - startNanos);
  }

  private static long countLeaders(SimulatedNode node) {
    return node.getProcess().getReplication().getStatuses().stream()
        .filter(replica -> replica.state() == ReplicaState.LEADER)
        .count();
  }

  private void restartWithIndexingDelay(SimulatedNode node, Duration stepTime) {
    node.kill();
    cluster.runFor(Duration.ofSeconds(3));
    node.start();
    node.getRuntime().setServiceTime(WorkerPool.INDEXING, stepTime);
  }

  @Test
  void largeNodeTakesClientsOnceItHasWarmedUp() {
    SimulatedNode node = startCluster(true);

    restartWithIndexingDelay(node, Duration.ZERO);

    assertThat(awaitReadiness(node))
        .isBetween(NodeStartup.MIN_WARM_UP_TIME, NodeStartup.MIN_WARM_UP_TIME.plusSeconds(1));
  }

  @Test
  void slowReplayDelaysClientsBrieflyAndHealthAndLeadershipsUntilItEnds() {
    SimulatedNode node = startCluster(true);

    restartWithIndexingDelay(node, Duration.ofSeconds(10));

    assertThat(awaitReadiness(node))
        .isBetween(NodeStartup.READINESS_TIMEOUT, NodeStartup.READINESS_TIMEOUT.plusSeconds(1));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(countLeaders(node)).isZero();
    assertThat(cluster.awaitStatus(HealthStatus.YELLOW).indexProblems())
        .contains("nodes [n2] are warming up after their start");

    node.getRuntime().setServiceTime(WorkerPool.INDEXING, Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(90));
    cluster.awaitStatus(HealthStatus.GREEN);
    assertThat(countLeaders(node)).isGreaterThanOrEqualTo(2);
  }

  @Test
  void emptyNodeOfASmallClusterWaitsOnlyUntilItHasJoined() {
    SimulatedNode node = startCluster(false);

    node.kill();
    node.wipeDisk();
    node.start();

    assertThat(awaitReadiness(node)).isLessThan(Duration.ofSeconds(1));
    assertThat(node.getProcess().getMetadata().getState().indices()).containsKey("items");
  }

  @Test
  void nodesThatStartTogetherDelayNoClient() {
    startCluster(true);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(SimulatedNode::start);

    cluster
        .getNodes()
        .forEach(node -> assertThat(awaitReadiness(node)).isLessThan(Duration.ofSeconds(1)));
  }

  @Test
  void nodeStopsDelayingClientsWhenItsPeersFail() {
    SimulatedNode node = startCluster(true);
    restartWithIndexingDelay(node, Duration.ZERO);
    cluster.runFor(Duration.ofSeconds(1));

    cluster.getNode(0).getRuntime().pause();

    assertThat(awaitReadiness(node)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
  }
}
