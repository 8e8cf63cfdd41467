package io.cedarline.metadata.placement;

import static io.cedarline.metadata.state.NodeRole.CLUSTER_MANAGER;
import static io.cedarline.metadata.state.NodeRole.DATA;
import static io.cedarline.metadata.state.NodeRole.SEARCH;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.EditWorkload;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Combinations of roles, zones, search replicas, slow nodes and outages. */
class MixedPlacementTest {
  private static final long MIN_USABLE_BYTES = 1 << 20;
  private static final Duration REBUILD_TIME = SimulatedCluster.DEAD_NODE_TIMEOUT.plusSeconds(20);

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, SimulatedCluster.Options.createDefault(3).withMinUsableDiskBytes(MIN_USABLE_BYTES));

  private List<SimulatedNode> addNodes(int count, NodeRole... roles) {
    return Stream.generate(() -> cluster.addNode(null, List.of(roles))).limit(count).toList();
  }

  private PlacementFixture formCluster(int shardCount, int replicaCount) {
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    return new PlacementFixture(cluster, shardCount, replicaCount);
  }

  private void addSearchReplica(PlacementFixture fixture) {
    addSearchReplicas(fixture, 1);
  }

  private void addSearchReplicas(PlacementFixture fixture, int count) {
    cluster.await(
        fixture
            .getProcess()
            .getIndices()
            .updateSettings(
                PlacementFixture.INDEX,
                SimulatedCluster.parseJson("{\"number_of_search_replicas\": " + count + "}"),
                SimulatedCluster.TIMEOUT));
    fixture.writeUntil(
        () ->
            fixture.getRoutes().stream()
                .allMatch(route -> route.membership().searchReplicas().size() >= count));
    cluster.awaitStatus(HealthStatus.GREEN);
  }

  private void runWithPauses(List<SimulatedNode> nodes, int seconds) {
    for (int cycle = 0; cycle < 10 * seconds; cycle++) {
      nodes.forEach(node -> node.getRuntime().pause());
      cluster.runFor(Duration.ofMillis(50));
      nodes.forEach(node -> node.getRuntime().resume());
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  private List<NodeId> listSlowNodes() {
    return cluster.getState().nodes().keySet().stream().filter(cluster.getState()::isSlow).toList();
  }

  @Test
  void delayOfAllNodesMarksNoneBesideDedicatedManagers() {
    addNodes(3, CLUSTER_MANAGER);
    List<SimulatedNode> dataNodes = addNodes(3, DATA);
    formCluster(3, 2);

    runWithPauses(cluster.getNodes(), 8);
    assertThat(listSlowNodes()).isEmpty();

    cluster.runFor(Duration.ofSeconds(5));
    runWithPauses(List.of(dataNodes.getFirst()), 8);
    assertThat(listSlowNodes()).containsExactly(dataNodes.getFirst().getId());
  }

  @Test
  void equallySlowDisksMarkNoNodeBesideIdleSearchNodes() {
    addNodes(3, CLUSTER_MANAGER, DATA);
    addNodes(4, SEARCH);
    formCluster(3, 2);
    EditWorkload.start(cluster, PlacementFixture.INDEX);

    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().setServiceTime(WorkerPool.LOG, Duration.ofMillis(250));
    }
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(listSlowNodes()).isEmpty();
  }

  @Test
  @KnownIssue(id = "quorum-2", message = "slow nodes")
  void equallySlowDisksMarkNoNodeBesideIdleDataNodes() {
    addNodes(3, CLUSTER_MANAGER);
    addNodes(6, DATA);
    formCluster(1, 2);
    EditWorkload.start(cluster, PlacementFixture.INDEX);

    for (SimulatedNode node : cluster.getNodes()) {
      node.getRuntime().setServiceTime(WorkerPool.LOG, Duration.ofMillis(250));
    }
    cluster.runFor(Duration.ofSeconds(8));

    assertThat(listSlowNodes()).as("slow nodes").isEmpty();
  }

  @Test
  void onlySearchNodeIsComparedWithAllOthers() {
    addNodes(3, CLUSTER_MANAGER, DATA);
    List<SimulatedNode> searchNodes = addNodes(1, SEARCH);
    formCluster(1, 2);

    runWithPauses(searchNodes, 8);

    assertThat(listSlowNodes()).containsExactly(searchNodes.getFirst().getId());
  }

  @Test
  void searchReplicaYieldsItsNodeToTheVoterOfAnEmptyZone() {
    Stream.of("a", "b", "c", "b").forEach(cluster::addNode);
    PlacementFixture fixture = formCluster(1, 2);
    addSearchReplica(fixture);
    SimulatedNode onlyNodeOfZone = cluster.getNode(0);
    onlyNodeOfZone.kill();
    cluster.runFor(REBUILD_TIME);
    assertThat(fixture.getRoutes().getFirst().getVoterNodes())
        .doesNotContain(onlyNodeOfZone.getId());

    onlyNodeOfZone.start();
    cluster.runFor(Duration.ofMinutes(1));

    assertOneVoterPerZone(fixture);
  }

  @Test
  void rebuildOfOneVoterRemovesOnlyOneSearchReplica() {
    addNodes(5, CLUSTER_MANAGER, DATA, SEARCH);
    PlacementFixture fixture = formCluster(1, 2);
    addSearchReplicas(fixture, 2);
    ShardRoute route = fixture.getRoutes().getFirst();
    NodeId lostNode = route.getVoterNodes().getLast();

    cluster.getNode(lostNode).kill();
    cluster.runFor(REBUILD_TIME);

    ShardRoute rebuiltRoute = fixture.getRoutes().getFirst();
    assertThat(rebuiltRoute.getVoterNodes()).hasSize(3).doesNotContain(lostNode);
    assertThat(rebuiltRoute.membership().searchReplicas())
        .singleElement()
        .isIn(route.membership().searchReplicas());
  }

  @Test
  void drainLeavesOneVoterPerZoneAlthoughASearchReplicaIsOnTheOnlyTarget() {
    Stream.of("a", "b", "c", "a", "b").forEach(cluster::addNode);
    PlacementFixture fixture = formCluster(1, 2);
    addSearchReplica(fixture);
    ShardRoute route = fixture.getRoutes().getFirst();
    String zone = getZone(route.membership().searchReplicas().getFirst().node());

    fixture.drainNode(
        cluster.getNode(
            route.getVoterNodes().stream()
                .filter(node -> getZone(node).equals(zone))
                .findFirst()
                .orElseThrow()));
    cluster.runFor(Duration.ofMinutes(1));

    assertOneVoterPerZone(fixture);
  }

  private String getZone(NodeId node) {
    return cluster.getState().nodes().get(node).info().zone();
  }

  private void assertOneVoterPerZone(PlacementFixture fixture) {
    cluster.awaitStatus(HealthStatus.GREEN);
    assertThat(fixture.getRoutes().getFirst().getVoterNodes())
        .map(this::getZone)
        .containsExactlyInAnyOrder("a", "b", "c");
    fixture.checkFeedAndDocuments();
  }

  @Test
  void newMetadataLeaderTellsAnEarlierLossFromThatOfItsPredecessor() {
    assertRebuildAfterUnrelatedLosses(/* restartsFollowers= */ false);
  }

  @Test
  @KnownIssue(id = "quorum-3", message = "routes after the rebuild")
  void restartedMetadataLeaderTellsAnEarlierLossFromThatOfItsPredecessor() {
    assertRebuildAfterUnrelatedLosses(/* restartsFollowers= */ true);
  }

  private void assertRebuildAfterUnrelatedLosses(boolean restartsFollowers) {
    addNodes(3, CLUSTER_MANAGER, DATA);
    SimulatedNode earlierLoss = addNodes(2, DATA).getFirst();
    PlacementFixture fixture = formCluster(5, 2);
    cluster.createIndex("everywhere", "{\"settings\": {\"number_of_replicas\": 4}}");
    earlierLoss.kill();
    cluster.runFor(REBUILD_TIME.multipliedBy(2));

    SimulatedNode leader = cluster.awaitLeader(ShardId.METADATA);
    for (SimulatedNode manager : cluster.getNodes().subList(0, 3)) {
      if (restartsFollowers && !manager.equals(leader)) {
        manager.kill();
        manager.start();
        cluster.runFor(Duration.ofSeconds(5));
      }
    }
    assertThat(cluster.awaitLeader(ShardId.METADATA)).isSameAs(leader);
    assertThat(fixture.getRoutes()).anyMatch(route -> route.getNodes().contains(leader.getId()));
    leader.kill();
    cluster.runFor(REBUILD_TIME);

    assertThat(fixture.getRoutes())
        .as("routes after the rebuild")
        .noneMatch(route -> route.getNodes().contains(leader.getId()));
  }

  @Test
  void metadataLeaderThatFallsSilentSoonAfterAnotherNodeIsPartOfItsOutage() {
    addNodes(3, CLUSTER_MANAGER, DATA);
    SimulatedNode earlierLoss = addNodes(3, DATA).getFirst();
    PlacementFixture fixture = formCluster(6, 2);
    cluster.runFor(Duration.ofSeconds(30));
    List<ShardRoute> routes = fixture.getRoutes();
    earlierLoss.kill();
    cluster.runFor(Duration.ofSeconds(20));

    cluster.awaitLeader(ShardId.METADATA).kill();
    cluster.runFor(REBUILD_TIME.multipliedBy(2));

    assertThat(fixture.getRoutes()).isEqualTo(routes);
  }

  @Test
  void drainOntoASlowNodeCompletes() {
    addNodes(3, CLUSTER_MANAGER);
    List<SimulatedNode> dataNodes = new ArrayList<>(addNodes(2, DATA));
    PlacementFixture fixture = formCluster(1, 0);
    SimulatedNode drained = cluster.awaitLeader(fixture.getRoutes().getFirst().shardId());
    dataNodes.remove(drained);
    runWithPauses(dataNodes, 8);
    assertThat(listSlowNodes()).containsExactly(dataNodes.getFirst().getId());

    fixture.startDrain(drained.getId());
    runWithPauses(dataNodes, 20);

    assertThat(PlacementFixture.getShardReplicas(drained)).isEmpty();
  }

  @Test
  void spaceOfASearchNodeStartsNoRebuildOfVoters() {
    addNodes(1, CLUSTER_MANAGER);
    List<SimulatedNode> dataNodes = addNodes(6, DATA);
    addNodes(1, SEARCH);
    PlacementFixture fixture = formCluster(2, 2);
    List<ShardRoute> routes = fixture.getRoutes();
    routes.forEach(route -> cluster.getNode(route.getVoterNodes().getLast()).kill());
    for (SimulatedNode node : dataNodes) {
      node.getDisk().setCapacity(node.getDisk().getUsedBytes() + 2 * MIN_USABLE_BYTES);
    }

    cluster.runFor(SimulatedCluster.OUTAGE_TIMEOUT.plusSeconds(20));

    assertThat(cluster.awaitStatus(HealthStatus.YELLOW).listProblems())
        .anyMatch(problem -> problem.contains("MiB of disk space"));
    assertThat(fixture.getRoutes()).isEqualTo(routes);
  }

  @Test
  void searchReplicaThatTheOldDiskOfASoleVoterLacksIsCopiedAgain() {
    addNodes(1, CLUSTER_MANAGER);
    SimulatedNode voter = addNodes(1, DATA).getFirst();
    addNodes(1, SEARCH);
    PlacementFixture fixture = formCluster(1, 0);
    SimulatedNode.Backup oldDisk = voter.createBackup();
    fixture.writeDocuments(50);
    addSearchReplica(fixture);
    voter.losePower();
    voter.restoreBackup(oldDisk);
    voter.start();
    cluster.runFor(Duration.ofSeconds(5));
    cluster.await(voter.getProcess().getReplication().trustDisk());
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.awaitStatus(HealthStatus.GREEN).shards().getFirst().copies())
        .extracting(copy -> copy.documentCount())
        .containsExactly(30L, 30L);
  }

  private List<String> restartWithRoles(SimulatedNode node, NodeRole... roles) {
    List<String> fatalErrors = new ArrayList<>();
    if (node.isRunning()) {
      node.kill();
    }
    node.wipeDisk();
    node.setRoles(List.of(roles));
    node.start();
    node.getRuntime()
        .setFatalErrorHandler(
            (message, _) -> {
              fatalErrors.add(message);
              node.kill();
            });
    cluster.runFor(Duration.ofSeconds(30));
    return fatalErrors;
  }

  @Test
  void wipedVoterWithoutItsRoleIsRefused() {
    SimulatedNode node = addNodes(3, CLUSTER_MANAGER, DATA).getLast();
    PlacementFixture fixture = formCluster(1, 1);

    assertThat(restartWithRoles(node, SEARCH)).singleElement().asString().contains("is a voter");
    assertThat(fixture.getMetadataRoute().getVoterNodes()).hasSize(3);

    assertThat(restartWithRoles(node, CLUSTER_MANAGER, DATA)).isEmpty();
    assertThat(fixture.isConverged(3, 3)).isTrue();
  }

  @Test
  void spareManagerKeepsItsRoleOnlyWhileADrainNeedsIt() {
    SimulatedNode spare = addNodes(4, CLUSTER_MANAGER, DATA).getLast();
    PlacementFixture fixture = formCluster(1, 0);
    assertThat(fixture.getMetadataRoute().getNodes()).doesNotContain(spare.getId());
    NodeId drained = cluster.getNode(2).getId();
    spare.kill();
    cluster.runFor(Duration.ofSeconds(5));
    fixture.startDrain(drained);

    assertThat(restartWithRoles(spare, DATA)).singleElement().asString().contains("is needed");

    cluster.await(
        fixture.getProcess().getPlacement().cancelDrain(drained, SimulatedCluster.TIMEOUT));
    assertThat(restartWithRoles(spare, DATA)).isEmpty();
    assertThat(cluster.getState().nodes().get(spare.getId()).hasRole(CLUSTER_MANAGER)).isFalse();
  }
}
