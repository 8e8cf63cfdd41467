package io.cedarline.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.simulation.SeedRange;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Random roles, zones and search replicas, through losses and drains. Once placement has settled,
 * green must mean that each group survives the loss of any node, or of any one of three zones.
 */
class PlacementSimulationTest {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);
  private static final List<List<NodeRole>> ROLE_SETS =
      List.of(
          List.of(NodeRole.CLUSTER_MANAGER),
          List.of(NodeRole.DATA),
          List.of(NodeRole.SEARCH),
          List.of(NodeRole.DATA, NodeRole.SEARCH),
          NodeRole.ALL);

  @Test
  void settledGreenClusterToleratesTheLossOfANodeOrZone() {
    SeedRange.fromProperty("1..12").runAll(PlacementSimulationTest::runSeed);
  }

  private static void runSeed(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    SimulatedCluster cluster =
        new SimulatedCluster(seed, SimulatedCluster.Options.createDefault(3));
    // These nodes give each group three voters, and each shard a search replica, without any one.
    ZONES.forEach(cluster::addNode);
    cluster.addNode(pickFrom(ZONES, random));
    cluster.addNode(pickFrom(ZONES, random));
    for (int i = random.nextInt(3); i > 0; i--) {
      cluster.addNode(pickFrom(ZONES, random), pickFrom(ROLE_SETS, random));
    }
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    cluster.createIndex(
        "items",
        "{\"settings\": {\"number_of_shards\": %d, \"number_of_replicas\": %d, \"number_of_search_replicas\": 1}}"
            .formatted(random.nextInt(1, 4), random.nextInt(1, 3)));
    checkSettledCluster(cluster);

    for (int round = 0; round < 2; round++) {
      SimulatedNode node = pickFrom(cluster.getNodes(), random);
      if (random.nextBoolean()) {
        node.kill();
        cluster.runFor(SimulatedCluster.DEAD_NODE_TIMEOUT.plusSeconds(15));
        node.start();
      } else {
        PlacementService placement = cluster.getAnyProcess().getPlacement();
        cluster.await(placement.startDrain(node.getId(), false, SimulatedCluster.TIMEOUT));
        checkSettledCluster(cluster);
        cluster.await(placement.cancelDrain(node.getId(), SimulatedCluster.TIMEOUT));
      }
      checkSettledCluster(cluster);
    }
  }

  private static <T> T pickFrom(List<T> values, RandomGenerator random) {
    return values.get(random.nextInt(values.size()));
  }

  private static void checkSettledCluster(SimulatedCluster cluster) {
    cluster.runFor(SETTLING_TIME);
    cluster.awaitStatus(HealthStatus.GREEN);
    ClusterState state = cluster.getState();
    Function<NodeMetadata, String> getZone = node -> node.info().zone();
    for (ShardRoute route : state.routes().values()) {
      long zoneCount =
          state.nodes().values().stream()
              .filter(node -> node.acceptsReplicas(NodeRole.getVoterRole(route.shardId())))
              .map(getZone)
              .distinct()
              .count();
      Function<NodeMetadata, String> getFailureDomain =
          zoneCount == ZONES.size() ? getZone : node -> node.id().name();
      Map<String, Long> voterCounts =
          route.getVoterNodes().stream()
              .map(state.nodes()::get)
              .collect(Collectors.groupingBy(getFailureDomain, Collectors.counting()));
      int spareCount = route.getVoterNodes().size() - route.membership().getQuorumSize();
      assertThat(voterCounts.values())
          .as("the voters of %s are in %s", route, voterCounts)
          .allMatch(count -> count <= spareCount);
    }
  }
}
