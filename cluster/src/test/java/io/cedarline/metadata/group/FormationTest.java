package io.cedarline.metadata.group;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static io.cedarline.cluster.simulation.SimulatedCluster.parseJson;
import static io.cedarline.cluster.simulation.TestDocuments.createIndexItem;
import static io.cedarline.cluster.simulation.TestDocuments.getDocument;
import static io.cedarline.cluster.simulation.TestDocuments.getStatus;
import static io.cedarline.cluster.simulation.TestDocuments.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FormationTest {
  private static SimulatedCluster startUnformed(int nodeCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(1, SimulatedCluster.Options.createDefault(nodeCount));
    for (int i = 0; i < nodeCount; i++) {
      cluster.addNode(null);
    }
    cluster.awaitStartup();
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({"1, 1, YELLOW", "2, 1, YELLOW", "3, 3, GREEN", "7, 5, GREEN"})
  void indexWithDefaultSettingsIsUsableOnAnyClusterSize(
      int nodeCount, int voterCount, HealthStatus status) {
    SimulatedCluster.Options defaults = SimulatedCluster.Options.createDefault(nodeCount);
    SimulatedCluster cluster =
        SimulatedCluster.start(
            1,
            nodeCount,
            new SimulatedCluster.Options(
                voterCount,
                defaults.replication(),
                defaults.shards(),
                defaults.deadNodeTimeout(),
                1 << 20));

    cluster.createIndex("items", "{}");

    assertThat(
            getStatus(
                cluster.await(
                    write(cluster.getProcess(0), createIndexItem("items", "a", "{}", null)))))
        .isEqualTo(200);
    assertThat(
            cluster.await(getDocument(cluster.getProcess(nodeCount - 1), "items", "a")).document())
        .isNotNull();
    assertThat(cluster.awaitStatus(status).reachableNodes()).hasSize(nodeCount);
    assertThat(cluster.getState().routes().get(ShardId.METADATA).getVoterNodes())
        .hasSize(voterCount);
  }

  @Test
  void nodesFormNoClusterWithoutBootstrap() {
    SimulatedCluster cluster = startUnformed(3);

    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getNodes())
        .noneMatch(node -> node.getProcess().getMetadata().getState().isFormed());
    assertThat(
            getStatus(
                cluster.await(
                    write(cluster.getProcess(0), createIndexItem("items", "a", "{}", null)))))
        .isEqualTo(503);
  }

  @Test
  void concurrentBootstrapsFormOneCluster() {
    SimulatedCluster cluster = startUnformed(3);

    List<CompletableFuture<UUID>> results =
        cluster.getNodes().stream().map(node -> node.getProcess().bootstrap(List.of())).toList();

    assertThat(results.stream().map(cluster::await).distinct()).hasSize(1);
    cluster.awaitAllNodes();
  }

  /** Starts three nodes. Node {@code soleIndex} has only itself as a seed, and the others all. */
  private static List<SimulatedNode> startWithDifferentSeeds(
      SimulatedCluster cluster, int soleIndex) {
    List<SimulatedNode> nodes = new ArrayList<>();
    for (NodeId id : cluster.getSeeds().keySet()) {
      SortedMap<NodeId, String> seeds = cluster.getSeeds();
      if (nodes.size() == soleIndex) {
        seeds.keySet().retainAll(List.of(id));
      }
      nodes.add(cluster.createNode(id.name(), id.name(), null, seeds));
    }
    nodes.forEach(SimulatedNode::start);
    cluster.runFor(Duration.ofSeconds(3));
    return nodes;
  }

  private static void assertOneCluster(List<SimulatedNode> nodes) {
    assertThat(
            nodes.stream()
                .map(node -> node.getProcess().getMetadata().getState())
                .filter(ClusterState::isFormed)
                .map(ClusterState::clusterUuid)
                .distinct())
        .as("cluster UUIDs")
        .hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void concurrentBootstrapsWithDifferentSeedsFormOneCluster(int soleIndex) {
    for (int delayMicros = 0; delayMicros <= 6000; delayMicros += 500) {
      SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Options.createDefault(3));
      List<SimulatedNode> nodes = startWithDifferentSeeds(cluster, soleIndex);

      CompletableFuture<UUID> _ = nodes.get(1).getProcess().bootstrap(List.of());
      cluster.runFor(Duration.of(delayMicros, ChronoUnit.MICROS));
      CompletableFuture<UUID> _ = nodes.get(soleIndex).getProcess().bootstrap(List.of());
      cluster.runFor(Duration.ofSeconds(3));

      assertOneCluster(nodes);
    }
  }

  @Test
  void reservationOfAFailedBootstrapExpires() {
    SimulatedCluster cluster = startUnformed(3);
    SimulatedNode lastNode = cluster.getNode(2);
    cluster
        .getNetwork()
        .setDropFilter(
            packet ->
                packet.rpcName().equals("metadata.reserve_for_bootstrap")
                    && packet.target().equals(lastNode.getId()));
    assertThatThrownBy(() -> cluster.await(cluster.getProcess(0).bootstrap(List.of())))
        .hasMessageContaining("seed [n2]");
    cluster.getNetwork().heal();
    List<NodeId> otherVoters = List.of(lastNode.getId());

    assertThatThrownBy(() -> cluster.await(cluster.getProcess(0).bootstrap(otherVoters)))
        .hasMessageContaining("a bootstrap with other voters");
    cluster.runFor(Duration.ofSeconds(30));
    cluster.await(cluster.getProcess(0).bootstrap(otherVoters));
    cluster.awaitAllNodes();
  }

  @Test
  @KnownIssue(id = "core-164", message = "cluster UUIDs")
  void seedThatMissesTheAnnouncementFormsNoSecondCluster() {
    SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Options.createDefault(3));
    List<SimulatedNode> nodes = startWithDifferentSeeds(cluster, 0);
    SimulatedNode soleNode = nodes.getFirst();
    MetadataClient metadata = nodes.get(1).getProcess().getMetadata();
    CompletableFuture<UUID> _ = nodes.get(1).getProcess().bootstrap(List.of());
    cluster.getScheduler().runUntil(() -> metadata.getState().isFormed());
    soleNode.kill();
    cluster.runFor(Duration.ofSeconds(5));
    soleNode.start();
    cluster.getScheduler().runUntil(soleNode::isStarted);

    CompletableFuture<UUID> _ = soleNode.getProcess().bootstrap(List.of());
    cluster.runFor(Duration.ofSeconds(3));

    assertOneCluster(nodes);
  }

  @Test
  void bootstrapRefusesInvalidVotersAndSilentSeeds() {
    SimulatedCluster cluster = startUnformed(3);

    assertThatThrownBy(
            () ->
                cluster.await(
                    cluster.getProcess(0).bootstrap(List.of(new NodeId("n0"), new NodeId("n1")))))
        .hasMessageContaining("1, 3 or 5");
    cluster.getNode(2).kill();
    assertThatThrownBy(
            () -> cluster.await(cluster.getProcess(0).bootstrap(List.of(new NodeId("n0")))))
        .hasMessageContaining("seed [n2]");
    assertThat(cluster.getState().isFormed()).isFalse();
  }

  @Test
  void wipedSingleNodeDoesNotFormASecondCluster() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 1);
    SimulatedNode node = cluster.getNode(0);

    node.kill();
    node.wipeDisk();
    node.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getState().isFormed()).isFalse();
    assertThat(node.getProcess().getReplication().getStatuses()).isEmpty();
  }

  @Test
  void wipedMajorityNeitherElectsALeaderNorBootstrapsAgain() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    cluster.createIndex("items", 1);
    UUID clusterUuid = cluster.getState().clusterUuid();

    List<SimulatedNode> wiped = cluster.getNodes().subList(0, 2);
    wiped.forEach(SimulatedNode::kill);
    wiped.forEach(SimulatedNode::wipeDisk);
    wiped.forEach(SimulatedNode::start);
    cluster.awaitStartup();

    assertThat(cluster.await(cluster.getProcess(0).bootstrap(List.of()))).isEqualTo(clusterUuid);
    cluster.runFor(Duration.ofSeconds(30));
    assertThat(cluster.findLeader(ShardId.METADATA)).isEmpty();
    assertThat(cluster.getProcess(0).getReplication().getStatuses()).isEmpty();
    assertThat(cluster.awaitStatus(HealthStatus.RED).shards().getFirst().problem())
        .contains("node [n0] does not hold its replica");
  }

  @Test
  void nodeOfAnotherClusterDoesNotJoin() {
    SimulatedCluster other = SimulatedCluster.start(2, 4);
    SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    SimulatedNode foreignNode = cluster.createNode("n3", "n3", null, cluster.getSeeds());
    foreignNode.restoreBackup(other.getNode(3).createBackup());

    foreignNode.start();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getState().nodes()).doesNotContainKey(foreignNode.getId());
    assertThat(foreignNode.getProcess().getMetadata().getState().clusterUuid())
        .isEqualTo(other.getState().clusterUuid());
    assertThatThrownBy(
            () ->
                cluster.await(
                    foreignNode
                        .getProcess()
                        .getIndices()
                        .createIndex("items", parseJson("{}"), TIMEOUT)))
        .hasMessageContaining("contacted a node of cluster");
  }

  @Test
  void nodesOfOneZoneShareARow() {
    SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Options.createDefault(6));
    List.of("a", "b", "a", "c", "c", "b").forEach(cluster::addNode);
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(5).bootstrap(List.of()));
    cluster.awaitAllNodes();

    ClusterState state = cluster.getState();
    assertThat(state.nodes().values().stream().map(NodeMetadata::row))
        .containsExactly(0, 1, 0, 2, 2, 1);
  }
}
