package io.cedarline.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.cluster.health.HealthStatus;
import io.cedarline.cluster.simulation.SimulatedCluster;
import io.cedarline.cluster.simulation.SimulatedNode;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.KnownIssue;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.storage.log.GroupLog;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One of two voters, which joined after the creation of its shard, loses its replica. */
class LostVoterTest {
  private final PlacementFixture fixture = new PlacementFixture(1, 1, 2, 1);
  private final SimulatedCluster cluster = fixture.cluster;
  private final SimulatedNode addedNode = cluster.addNode(null);
  private SimulatedNode.Backup backupWithoutReplicas;

  @BeforeEach
  void addSecondVoter() {
    cluster.awaitStartup();
    backupWithoutReplicas = addedNode.createBackup();
    fixture.writeUntil(() -> fixture.isConverged(2, 1));
    fixture.writeDocuments(10);
    addedNode.losePower();
  }

  @Test
  void voterIsRestoredOnAnEmptyDisk() {
    addedNode.wipeDisk();
    addedNode.start();

    checkRecovery();
  }

  @Test
  void voterIsRestoredOnADiskThatPredatesItsReplica() {
    addedNode.restoreBackup(backupWithoutReplicas);
    addedNode.start();

    checkRecovery();
  }

  @Test
  void failedVoterIsRestored() {
    addedNode.start();
    cluster.runFor(Duration.ofMinutes(1));
    addedNode.kill();

    startWithDamagedStores();

    checkRecovery();
  }

  private void startWithDamagedStores() {
    var disk = addedNode.getDisk();
    disk.listAllFiles().stream()
        .filter(path -> path.startsWith("/data/stores"))
        .forEach(path -> disk.create(path).close());
    addedNode.start();
    cluster.awaitStartup();
    assertThat(PlacementFixture.getShardReplicas(addedNode))
        .extracting(ReplicaStatus::state)
        .containsOnly(ReplicaState.FAILED);
  }

  @Test
  void voterIsRestoredOnADiskWithItsEarlierIdentity() {
    SimulatedNode.Backup earlierDisk = addedNode.createBackup();
    addedNode.start();
    PlacementTest.setReplicaCount(fixture, 0);
    fixture.drainNode(addedNode);
    fixture.writeUntil(() -> fixture.isConverged(1, 1));
    cluster.await(
        fixture
            .getProcess()
            .getPlacement()
            .cancelDrain(addedNode.getId(), SimulatedCluster.TIMEOUT));
    PlacementTest.setReplicaCount(fixture, 1);
    fixture.writeUntil(() -> fixture.isConverged(2, 1));

    addedNode.kill();
    // While a shard still has its leader, placement deletes the earlier replica.
    cluster.runFor(Duration.ofSeconds(5));
    addedNode.restoreBackup(earlierDisk);
    addedNode.start();

    checkRecovery();
  }

  @Test
  void voterIsRestoredOnlyAfterTheMetadataLeaderConfirmsTheRoute() {
    cluster.getNetwork().setDropFilter(packet -> packet.rpcName().equals("metadata.read"));
    addedNode.wipeDisk();
    addedNode.start();
    cluster.awaitAllNodes();
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(PlacementFixture.getShardReplicas(addedNode)).isEmpty();

    cluster.getNetwork().setDropFilter(_ -> false);

    checkRecovery();
  }

  /** With {@code afterCopy} false, the rollback comes between the confirmation and the export. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackOfThePeerDuringTheRestorationLosesNoWriteSilently(boolean afterCopy) {
    SimulatedNode peer = cluster.getNode(0);
    addedNode.start();
    cluster.awaitStatus(HealthStatus.GREEN);
    SimulatedNode.Backup oldDisk = peer.createBackup();
    fixture.writeDocuments(10);
    addedNode.losePower();
    addedNode.wipeDisk();
    // The restart lowers the peer's commit index.
    peer.kill();
    peer.start();
    addedNode.start();
    cluster
        .getScheduler()
        .runUntil(
            () ->
                afterCopy
                    ? !addedNode.getLogStore().getGroups().isEmpty()
                    : PlacementFixture.getShardReplicas(addedNode).size() == 2);
    ShardId shardId =
        afterCopy
            ? addedNode.getLogStore().getGroups().firstKey()
            : fixture.getRoutes().getFirst().shardId();

    peer.kill();
    long lastIndex = peer.getLogStore().getGroups().get(shardId).getLastIndex();
    long lastTerm = peer.getLogStore().getGroups().get(shardId).getTerm(lastIndex);
    peer.restoreBackup(oldDisk);
    peer.start();
    cluster.runFor(Duration.ofSeconds(30));

    if (afterCopy) {
      GroupLog log = cluster.awaitLeader(shardId).getLogStore().getGroups().get(shardId);
      assertThat(log.getLastIndex()).isGreaterThan(lastIndex);
      assertThat(log.getTerm(lastIndex)).isEqualTo(lastTerm);
    } else {
      assertThat(cluster.findLeader(shardId)).isEmpty();
    }
  }

  @Test
  void voterIsRestoredFromAPeerThatHasNotAppliedASplit() {
    splitWithoutThePeer();
    addedNode.wipeDisk();

    addedNode.start();

    checkRecovery();
  }

  @Test
  void failedVoterIsRestoredFromAPeerThatHasNotAppliedASplit() {
    splitWithoutThePeer();

    startWithDamagedStores();

    checkRecovery();
  }

  @Test
  @KnownIssue(id = "core-90", message = "routes with a leader")
  void failedVoterThatHasNotAppliedASplitIsRestored() {
    addedNode.start();
    cluster.awaitStatus(HealthStatus.GREEN);
    SimulatedNode.Backup diskBeforeSplit = addedNode.createBackup();
    cluster.await(
        fixture
            .getProcess()
            .getTasks()
            .startReshard(PlacementFixture.INDEX, 4, SimulatedCluster.TIMEOUT));
    fixture.writeUntil(() -> fixture.getRoutes().size() == 4 && fixture.isConverged(2, 1));
    addedNode.losePower();
    addedNode.restoreBackup(diskBeforeSplit);

    startWithDamagedStores();

    cluster.runFor(Duration.ofMinutes(3));
    assertThat(fixture.getRoutes())
        .as("routes with a leader")
        .allMatch(route -> cluster.findLeader(route.shardId()).isPresent());
    checkRecovery();
  }

  /** The added node leads, splits and loses power, while its peer applies no entry. */
  private void splitWithoutThePeer() {
    addedNode.start();
    cluster.awaitStatus(HealthStatus.GREEN);
    SimulatedNode peer = cluster.getNode(0);
    ShardId parent = fixture.getRoutes().getFirst().shardId();
    peer.getProcess()
        .getReplication()
        .transferLeadership(
            parent, PlacementFixture.getShardReplicas(addedNode).getFirst().replicaId());
    cluster.runFor(Duration.ofSeconds(1));
    peer.getOverloadFlag().set(true);
    cluster.await(
        fixture
            .getProcess()
            .getTasks()
            .startReshard(PlacementFixture.INDEX, 4, SimulatedCluster.TIMEOUT));
    cluster.awaitState(state -> !state.routes().containsKey(parent));
    addedNode.losePower();
    // The restart lowers the peer's commit index.
    peer.kill();
    peer.getOverloadFlag().set(false);
    peer.start();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(peer.getLogStore().getGroups().keySet()).contains(parent);
  }

  private void checkRecovery() {
    fixture.writeDocuments(10);
    cluster.awaitStatus(HealthStatus.GREEN);
    fixture.checkFeedAndDocuments();
  }
}
