package io.cedarline.metadata.placement;

import static io.cedarline.cluster.simulation.SimulatedCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.cluster.simulation.TestDocuments;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.metadata.state.ShardRoute;
import io.cedarline.metadata.state.StateDelta;
import io.cedarline.replication.ReplicaState;
import io.cedarline.shard.event.Origin;
import io.cedarline.storage.disk.AtomicFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks that the suspect rule alone does not stop. */
class OldDiskTest {
  private static void restartFromBackup(
      PlacementFixture fixture, SimulatedNode node, SimulatedNode.Backup backup) {
    node.kill();
    node.restoreBackup(backup);
    node.start();
    fixture.cluster.awaitStartup();
  }

  @Test
  void diskFromBeforeTheClusterGrewServesNoOldData() {
    PlacementFixture fixture = new PlacementFixture(1, 1, 1);
    SimulatedNode node = fixture.cluster.getNode(0);
    SimulatedNode.Backup backup = node.createBackup();
    PlacementTest.addNodes(fixture.cluster, 2);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));

    restartFromBackup(fixture, node, backup);

    String lastId = "d" + (fixture.getWriteCount() - 1);
    assertThat(
            fixture
                .cluster
                .await(TestDocuments.getDocument(node.getProcess(), PlacementFixture.INDEX, lastId))
                .document())
        .isNotNull();
    fixture.writeDocuments(10);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    fixture.checkFeedAndDocuments();
  }

  @Test
  void soleReplicaThatHasSinceMovedNeverLeadsAgain() {
    PlacementFixture fixture = new PlacementFixture(1, 4, 1, 0);
    SimulatedNode node =
        fixture.cluster.getNode(fixture.getRoutes().getFirst().getNodes().getFirst());
    SimulatedNode.Backup backup = node.createBackup();
    fixture.drainNode(node);
    // Placement would otherwise delete the old replica within seconds.
    fixture.cluster.getNetwork().setDropFilter(packet -> packet.rpcName().startsWith("placement"));

    restartFromBackup(fixture, node, backup);
    fixture.cluster.runFor(Duration.ofSeconds(20));

    assertThat(PlacementFixture.getShardReplicas(node))
        .singleElement()
        .matches(status -> status.suspect() && status.state() != ReplicaState.LEADER);
    fixture.cluster.getNetwork().heal();
    fixture.writeUntil(() -> fixture.isConverged(1, 3));
    fixture.checkFeedAndDocuments();
  }

  @Test
  void isolatedSoleReplicaDoesNotLeadAfterAReboot() {
    PlacementFixture fixture = new PlacementFixture(1, 4, 1, 0);
    SimulatedNode node =
        fixture.cluster.getNode(fixture.getRoutes().getFirst().getNodes().getFirst());
    SimulatedNode.Backup backup = node.createBackup();
    PlacementTest.setReplicaCount(fixture, 2);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));

    checkIsolatedRestoration(fixture, node, backup);
  }

  @Test
  void isolatedSoleMetadataVoterOfTwoNodesDoesNotLeadAfterAReboot() {
    PlacementFixture fixture = new PlacementFixture(1, 2, 1);
    SimulatedNode node = fixture.cluster.getNode(0);
    SimulatedNode.Backup backup = node.createBackup();
    PlacementTest.addNodes(fixture.cluster, 1);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));

    checkIsolatedRestoration(fixture, node, backup);
  }

  @Test
  void wipedPeerDoesNotConfirmASoleMetadataVoter() {
    PlacementFixture fixture = new PlacementFixture(1, 2, 1);
    fixture.cluster.getNodes().forEach(SimulatedNode::losePower);
    fixture.cluster.getNode(1).wipeDisk();

    fixture.cluster.getNodes().forEach(SimulatedNode::start);
    fixture.cluster.runFor(Duration.ofSeconds(30));
    assertThat(fixture.cluster.findLeader(ShardId.METADATA)).isEmpty();

    fixture.cluster.await(
        fixture.getProcess().getPlacement().trustDisk(fixture.cluster.getNode(0).getId(), TIMEOUT));
    fixture.writeUntil(() -> fixture.isConverged(2, 1));
    fixture.checkFeedAndDocuments();
  }

  private static void checkIsolatedRestoration(
      PlacementFixture fixture, SimulatedNode node, SimulatedNode.Backup backup) {
    node.losePower();
    node.restoreBackup(backup);
    node.start();
    fixture.cluster.getNetwork().isolate(node.getId());

    assertNoReplicaLeads(fixture, node);
    fixture.cluster.getNetwork().heal();
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    fixture.checkFeedAndDocuments();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleMetadataVoterWaitsForAStoppedNodeUnlessItWasDrained(boolean isDrained) {
    PlacementFixture fixture = new PlacementFixture(1, 1, 1, 0);
    SimulatedNode node = fixture.cluster.getNode(0);
    SimulatedNode stoppedNode = fixture.cluster.addNode(null);
    fixture.cluster.awaitAllNodes();
    if (isDrained) {
      fixture.cluster.await(
          node.getProcess().getPlacement().startDrain(stoppedNode.getId(), true, TIMEOUT));
    }
    stoppedNode.kill();
    fixture.cluster.awaitState(state -> !state.isLive(stoppedNode.getId()));

    node.losePower();
    node.start();
    fixture.cluster.awaitStartup();
    if (!isDrained) {
      assertNoReplicaLeads(fixture, node);
      trustDisk(fixture, node);
    }

    fixture.writeDocuments(1);
    fixture.checkFeedAndDocuments();
  }

  private static SimulatedCluster startClusterWithIdentityChecks(int nodeCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(1, SimulatedCluster.Options.createDefault(nodeCount));
    cluster.enableIdentityChecks();
    for (int i = 0; i < nodeCount; i++) {
      cluster.addNode(null);
    }
    cluster.awaitStartup();
    cluster.await(cluster.getProcess(0).bootstrap(List.of()));
    cluster.awaitAllNodes();
    return cluster;
  }

  private static void trustDisk(PlacementFixture fixture, SimulatedNode node) {
    fixture.cluster.await(node.getProcess().getPlacement().trustDisk(node.getId(), TIMEOUT));
  }

  private static void assertNoReplicaLeads(PlacementFixture fixture, SimulatedNode node) {
    fixture.cluster.runFor(Duration.ofSeconds(30));
    assertThat(node.getProcess().getReplication().getStatuses())
        .isNotEmpty()
        .noneMatch(status -> status.state() == ReplicaState.LEADER);
  }

  @Test
  void peerThatHasBeenDownAsLongDoesNotConfirmAnOldDisk() {
    PlacementFixture fixture = new PlacementFixture(1, 1, 1, 0);
    SimulatedNode node = fixture.cluster.getNode(0);
    SimulatedNode currentPeer = fixture.cluster.addNode(null);
    fixture.cluster.awaitAllNodes();
    currentPeer.kill();
    fixture.cluster.runFor(SimulatedCluster.DEAD_NODE_TIMEOUT.plusSeconds(5));
    SimulatedNode stalePeer = fixture.cluster.addNode(null);
    fixture.cluster.awaitAllNodes();
    assertThat(fixture.cluster.getState().routes().get(ShardId.METADATA).getVoterNodes())
        .hasSize(1);
    SimulatedNode.Backup backup = node.createBackup();
    stalePeer.kill();
    currentPeer.start();
    PlacementTest.addNodes(fixture.cluster, 1);
    fixture.writeUntil(
        () ->
            fixture.cluster.getState().routes().get(ShardId.METADATA).getVoterNodes().size() == 3);

    fixture.cluster.getRunningNodes().forEach(SimulatedNode::losePower);
    node.restoreBackup(backup);
    node.start();
    stalePeer.start();

    assertNoReplicaLeads(fixture, node);
  }

  @Test
  void restoredDiskWithoutPeersWaitsForTheOperator() {
    PlacementFixture fixture = new PlacementFixture(1, 1, 1);
    SimulatedNode node = fixture.cluster.getNode(0);
    fixture.writeDocuments(5);
    SimulatedNode.Backup backup = node.createBackup();
    PlacementTest.addNodes(fixture.cluster, 2);
    fixture.cluster.getScheduler().runUntil(() -> fixture.isConverged(3, 3));
    fixture.cluster.getNodes().subList(1, 3).forEach(SimulatedNode::kill);

    restartFromBackup(fixture, node, backup);

    assertNoReplicaLeads(fixture, node);
    Path recordPath = node.getLogStore().findRestoreRecord().orElseThrow().path();
    assertThatThrownBy(() -> trustDisk(fixture, node))
        .hasMessageContaining("delete [%s]", recordPath);
    node.getDisk().delete(recordPath);
    fixture.writeDocuments(1);
    assertThat(
            fixture
                .cluster
                .await(TestDocuments.getDocument(node.getProcess(), PlacementFixture.INDEX, "d4"))
                .document())
        .isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleMetadataVoterContinuesFromTheLaterStateOfItsPeer(boolean isTrusted) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(1);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 1);
    SimulatedNode node = cluster.getNode(0);
    PlacementTest.addNodes(cluster, 1);
    fixture.writeUntil(() -> fixture.isConverged(2, 1));
    SimulatedNode.Backup backup = node.createBackup();
    fixture.createConsumer("first", Origin.CLIENT);
    fixture.createConsumer("second", Origin.CLIENT);
    fixture.writeDocuments(5);

    node.losePower();
    node.restoreBackup(backup);
    node.start();
    cluster.awaitStartup();
    if (isTrusted) {
      cluster.runFor(Duration.ofSeconds(3));
      trustDisk(fixture, node);
    }
    cluster.runFor(Duration.ofSeconds(15));
    fixture.createConsumer("third", Origin.CLIENT);

    for (SimulatedNode each : cluster.getNodes()) {
      assertThat(each.getProcess().getMetadata().getState().consumers())
          .containsOnlyKeys("pricing", "first", "second", "third");
    }
    fixture.writeDocuments(5);
    fixture.checkFeedAndDocuments();
  }

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 5", "5, 1"})
  void peerWithAStateThatTheTrustedVoterHasLostDoesNotRejoin(int lostCount, int laterCount) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(1);
    SimulatedNode node = cluster.getNode(0);
    PlacementTest.addNodes(cluster, 1);
    SimulatedNode peer = cluster.getNode(1);
    cluster.runFor(Duration.ofSeconds(10));
    SimulatedNode.Backup backup = node.createBackup();
    IntStream.range(0, lostCount).forEach(i -> cluster.createIndex("lost-" + i, 1));
    peer.kill();
    node.losePower();
    node.restoreBackup(backup);
    node.start();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.await(node.getProcess().getPlacement().trustDisk(node.getId(), TIMEOUT));
    cluster.runFor(Duration.ofSeconds(10));
    IntStream.range(0, laterCount)
        .forEach(
            i -> cluster.createIndex("later-" + i, "{\"settings\": {\"number_of_replicas\": 0}}"));

    List<String> errors = new ArrayList<>();
    peer.start();
    peer.getRuntime()
        .setFatalErrorHandler(
            (message, _) -> {
              errors.add(message);
              peer.kill();
            });
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(node.getProcess().getMetadata().getState().indices()).hasSize(laterCount);
    if (lostCount == 0) {
      assertThat(errors).isEmpty();
      assertThat(peer.getProcess().getMetadata().getState().indices()).hasSize(laterCount);
    } else {
      assertThat(errors).singleElement().asString().contains("has continued from an earlier one");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleReplicaOfARefusedDirectoryWaitsForTheOperator(boolean meetsRunningCopy) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(3);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 0);
    ShardRoute route = fixture.getRoutes().getFirst();
    SimulatedNode original = cluster.getNode(route.getNodes().getFirst());
    original.kill();
    SimulatedNode copy =
        cluster.createNode(original.getId().name(), "copy", null, cluster.getSeeds());
    copy.restoreBackup(original.createBackup());
    copy.start();
    cluster.runFor(Duration.ofSeconds(20));
    fixture.writeDocuments(5);
    if (meetsRunningCopy) {
      original.losePower();
    } else {
      copy.kill();
    }
    original.start();
    original.getRuntime().setFatalErrorHandler((_, _) -> original.kill());
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(original.isRunning()).isFalse();

    copy.kill();
    original.losePower();
    original.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.findLeader(route.shardId())).isEmpty();
    assertThatThrownBy(() -> trustDisk(fixture, original)).hasMessageContaining("log/rolled-back");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void soleReplicaOfAnOriginalThatRebootsAfterItsCopyWaits(int isolatedStartCount) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(3);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 0);
    ShardRoute route = fixture.getRoutes().getFirst();
    SimulatedNode original = cluster.getNode(route.getNodes().getFirst());
    original.kill();
    SimulatedNode copy =
        cluster.createNode(original.getId().name(), "copy", null, cluster.getSeeds());
    copy.restoreBackup(original.createBackup());
    copy.start();
    cluster.runFor(Duration.ofSeconds(20));
    fixture.writeDocuments(5);
    copy.kill();
    cluster.getNetwork().isolate(original.getId());
    for (int i = 0; i < isolatedStartCount; i++) {
      original.losePower();
      original.start();
      cluster.runFor(Duration.ofSeconds(1));
    }

    original.losePower();
    cluster.getNetwork().heal();
    original.start();

    assertSoleReplicaWaits(fixture, original);
  }

  private static void assertSoleReplicaWaits(PlacementFixture fixture, SimulatedNode node) {
    fixture.cluster.runFor(Duration.ofSeconds(30));
    assertThat(fixture.cluster.findLeader(fixture.getRoutes().getFirst().shardId())).isEmpty();
    assertThat(fixture.cluster.getState().isLive(node.getId())).isTrue();
    assertThatThrownBy(() -> trustDisk(fixture, node)).hasMessageContaining("log/rolled-back");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotFromBeforeARestartIsToldFromAReboot(boolean isRestored) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(3);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 0);
    SimulatedNode node = cluster.getNode(fixture.getRoutes().getFirst().getNodes().getFirst());
    SimulatedNode.Backup backup = node.createBackup();
    node.kill();
    node.start();
    cluster.awaitAllNodes();
    fixture.writeDocuments(5);

    node.losePower();
    if (isRestored) {
      node.restoreBackup(backup);
    }
    node.start();

    if (isRestored) {
      assertSoleReplicaWaits(fixture, node);
    } else {
      cluster.runFor(Duration.ofSeconds(15));
      fixture.writeDocuments(5);
      fixture.checkFeedAndDocuments();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void isolatedStartsDoNotHideASnapshot(boolean isRestored, boolean rebootsEachTime) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(3);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 0);
    SimulatedNode node = cluster.getNode(fixture.getRoutes().getFirst().getNodes().getFirst());
    SimulatedNode.Backup backup = node.createBackup();
    node.kill();
    node.start();
    cluster.awaitAllNodes();
    fixture.writeDocuments(5);
    cluster.getNetwork().isolate(node.getId());
    // The peers miss this run, so they also ask a current disk to compare itself.
    node.kill();
    node.start();
    cluster.runFor(Duration.ofSeconds(1));

    node.losePower();
    if (isRestored) {
      node.restoreBackup(backup);
    }
    for (int i = 0; i < 3; i++) {
      node.start();
      cluster.runFor(Duration.ofSeconds(1));
      if (rebootsEachTime) {
        node.losePower();
      } else {
        node.kill();
      }
    }
    cluster.getNetwork().heal();
    node.start();

    if (isRestored) {
      assertSoleReplicaWaits(fixture, node);
    } else {
      cluster.runFor(Duration.ofSeconds(15));
      fixture.writeDocuments(5);
      fixture.checkFeedAndDocuments();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void peerThatWasAbsentDoesNotHideASnapshot(boolean isRestored, boolean restartsInformedPeer) {
    SimulatedCluster cluster = startClusterWithIdentityChecks(3);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 0);
    SimulatedNode node = cluster.getNode(fixture.getRoutes().getFirst().getNodes().getFirst());
    List<SimulatedNode> peers = cluster.getNodes().stream().filter(each -> each != node).toList();
    SimulatedNode informedPeer = peers.getFirst();
    SimulatedNode absentPeer = peers.getLast();
    absentPeer.kill();
    SimulatedNode.Backup backup = node.createBackup();
    node.kill();
    node.start();
    cluster.runFor(Duration.ofSeconds(10));
    fixture.writeDocuments(5);

    informedPeer.kill();
    node.losePower();
    if (isRestored) {
      node.restoreBackup(backup);
    }
    node.start();
    absentPeer.start();
    cluster.runFor(Duration.ofSeconds(2));
    // The informed peer learns of the supersession from the other peer first.
    node.getRuntime().pause();
    informedPeer.start();
    cluster.runFor(Duration.ofSeconds(2));
    if (restartsInformedPeer) {
      informedPeer.kill();
      informedPeer.start();
    }
    node.getRuntime().resume();

    if (isRestored) {
      assertSoleReplicaWaits(fixture, node);
    } else {
      cluster.runFor(Duration.ofSeconds(15));
      fixture.writeDocuments(5);
      fixture.checkFeedAndDocuments();
    }
  }

  @Test
  void diskThatKnowsNoPeerIsAdmittedAfterTheComparison() {
    SimulatedCluster cluster = startClusterWithIdentityChecks(1);
    PlacementFixture fixture = new PlacementFixture(cluster, 1, 2);
    SimulatedNode node = cluster.getNode(0);
    SimulatedNode.Backup backup = node.createBackup();
    node.kill();
    node.start();
    PlacementTest.addNodes(cluster, 2);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));

    node.losePower();
    node.restoreBackup(backup);
    node.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(node.getProcess().getMetadata().getState().nodes()).hasSize(3);
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    fixture.checkFeedAndDocuments();
  }

  /** Peers admit each other by name here, as they did at feature level 1. */
  @Test
  void machineThatWasReplacedAtTheFirstLevelFormsNoMajorityWithALaggingPeer() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 1);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode original = cluster.getNode(2);
    original.kill();
    SimulatedNode replacement = cluster.createNode("n2", "n2", null, cluster.getSeeds());
    replacement.restoreBackup(original.createBackup());
    replacement.start();
    cluster.runFor(Duration.ofSeconds(10));
    cluster.getNode(1).kill();
    fixture.writeDocuments(5);
    replacement.kill();
    cluster.getNode(0).kill();
    AtomicFile<ObjectNode> stateFile =
        new AtomicFile<>(
            original.getDisk(),
            Path.of("/data/metadata/cluster-state"),
            StateDelta.OLDEST_FORMAT_VERSION,
            StateDelta.FORMAT_VERSION,
            Codec.ofJson(ObjectNode.class));
    stateFile.write(stateFile.read().put("featureLevel", FeatureLevel.FIRST));

    cluster.getNode(1).start();
    original.start();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(cluster.findLeader(fixture.getRoutes().getFirst().shardId())).isEmpty();
    cluster.getNode(0).start();
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    fixture.checkFeedAndDocuments();
  }

  @Test
  void proofOfARollbackOutlastsARebootButNotTheCatchUp() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 1);
    SimulatedNode node = fixture.cluster.getNode(2);
    SimulatedNode.Backup backup = node.createBackup();
    fixture.writeDocuments(5);
    fixture.cluster.getNode(0).kill();
    restartFromBackup(fixture, node, backup);

    node.losePower();
    node.start();
    assertThat(node.getLogStore().findRestoreRecord()).isPresent();

    fixture.cluster.getNode(0).start();
    fixture.cluster.runFor(Duration.ofSeconds(20));
    node.losePower();
    node.start();
    assertThat(node.getLogStore().findRestoreRecord()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustDiskRefusesADiskThatTheMarkerProvesOld(boolean restartsAfterBackup) {
    PlacementFixture fixture = new PlacementFixture(1, 3, 1);
    SimulatedNode node = fixture.cluster.getNode(2);
    SimulatedNode.Backup backup = node.createBackup();
    if (restartsAfterBackup) {
      node.kill();
      node.start();
    }
    fixture.cluster.getNode(1).kill();
    fixture.writeDocuments(5);
    fixture.cluster.getNode(0).kill();
    fixture.cluster.getNode(1).start();
    restartFromBackup(fixture, node, backup);
    node.kill();
    node.start();
    fixture.cluster.awaitStartup();

    assertThatThrownBy(
            () ->
                fixture.cluster.await(
                    fixture.getProcess().getPlacement().trustDisk(node.getId(), TIMEOUT)))
        .hasMessageContaining("proves that its disk lacks changes");

    fixture.cluster.runFor(Duration.ofSeconds(10));
    fixture.cluster.getNode(0).start();
    fixture.writeUntil(() -> fixture.isConverged(3, 3));
    fixture.checkFeedAndDocuments();
  }
}
