package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnreadableDataException;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.replication.testing.TestNode;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.disk.SimulatedDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DiskRecoveryTest extends ListClusterFixture {
  private void createInitialMember(TestNode<ListStore> node, DiskIncarnation assignee) {
    List<NodeId> voters = List.of(n0.getId(), n1.getId(), n2.getId());
    cluster.awaitResult(node.getHost().createInitialMember(SHARD, voters, assignee));
  }

  private void assertNoLeaderIsElected() {
    cluster.runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(SHARD)).isEmpty();
  }

  @Test
  void twoOfThreeSufficeAfterProcessRestart() {
    n0.kill();
    n1.kill();
    restart(n1);
    appendValues(SHARD, 1);
    awaitAllValues(n1);
  }

  @Test
  void startReleasesTheReserveIfRecoveryNeedsMoreThanTheFreeSpace() {
    cluster.runFor(Duration.ofSeconds(3));
    n1.kill();
    SimulatedDisk disk = n1.getDisk();
    try (DiskFile file = disk.create(ListStore.PENDING_REWRITE)) {
      file.preallocate(80_000);
    }
    // The reserve has 65,536 bytes, and is kept while half of that is free.
    disk.setCapacity(disk.getUsedBytes() + 55_000);

    restart(n1);

    assertThat(disk.exists(ListStore.PENDING_REWRITE)).isFalse();
    disk.removeCapacityLimit();
    appendValues(SHARD, 1);
    awaitAllValues(n1);
  }

  @Test
  void oldDiskCannotElectLeaderThatLacksAcknowledgedWrite() {
    SimulatedDisk oldDisk = n1.getDisk().copy();
    cluster.getNetwork().isolate(n2.getId());
    appendValues(SHARD, 1);
    n0.kill();
    n1.replaceDisk(oldDisk);
    cluster.getNetwork().heal();
    restart(n1);
    assertNoLeaderIsElected();
    assertThat(getStatus(n1, SHARD).suspect()).isTrue();
    assertThat(getStatus(n1, SHARD).awaitedPeers()).containsExactly(new ReplicaId(n0.getId(), 0));

    restart(n0);
    awaitAllValues(n1);
    cluster.runUntil(() -> !getStatus(n1, SHARD).suspect());
  }

  @Test
  void trustDiskEndsTheStallAfterReboot() {
    appendValues(SHARD, 1);
    n0.kill();
    n1.losePower();
    restart(n1);
    assertNoLeaderIsElected();
    assertThat(cluster.awaitResult(n1.getHost().trustDisk())).containsExactly(SHARD);
    appendValues(SHARD, 1);
    assertThat(cluster.awaitResult(n1.getHost().trustDisk())).isEmpty();
  }

  @Test
  void groupRecoversFromPowerLossOfAllNodes() {
    appendValues(SHARD, 10);
    List.of(n0, n1, n2).forEach(TestNode::losePower);
    cluster.startAll();
    appendValues(SHARD, 1);
    List.of(n0, n1, n2).forEach(this::awaitAllValues);
    assertThat(history.getValues(LOW_HASH)).hasSize(11);
  }

  @Test
  void wipedNodeRejoinsOnlyUnderNewIdentity() {
    DiskIncarnation assignee = n2.getHost().getIncarnation();
    appendValues(SHARD, 5);
    n2.wipeDisk();
    restart(n2);
    createInitialMember(n2, assignee);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(n2.getHost().getStatuses()).isEmpty();

    cluster.removeMember(SHARD, n2);
    cluster.addVoter(SHARD, n2);
    awaitAllValues(n2);
    assertThat(getStatus(n2, SHARD).replicaId().number()).isPositive();
  }

  @Test
  void removedIdentityOnOldDiskIgnoresMessagesForItsSuccessor() {
    SimulatedDisk oldDisk = n2.getDisk().copy();
    long lastIndex = n2.getLogStore().getGroups().get(SHARD).getLastIndex();
    cluster.removeMember(SHARD, n2);
    cluster.addVoter(SHARD, n2);
    n2.replaceDisk(oldDisk);
    restart(n2);
    cluster.awaitResult(n2.getHost().trustDisk());
    appendValues(SHARD, 3);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(n2.getLogStore().getGroups().get(SHARD).getLastIndex()).isEqualTo(lastIndex);
    assertThat(getStatus(n2, SHARD).leader()).isNull();
  }

  @Test
  void deletedInitialMemberIsNotCreatedAgain() {
    DiskIncarnation assignee = n2.getHost().getIncarnation();
    cluster.removeMember(SHARD, n2);
    n2.killAndDropUnsyncedWrites();
    restart(n2);
    createInitialMember(n2, assignee);
    assertThat(n2.getHost().getStatuses()).isEmpty();
  }

  @Test
  void deletedIndexIsNotCreatedAgain() {
    splitGroup(SHARD);
    cluster.awaitResult(n0.getHost().deleteIndex(SHARD.indexUuid()));
    createInitialMember(n0, n0.getHost().getIncarnation());
    assertThat(n0.getHost().getStatuses()).isEmpty();
    assertThat(n0.getLogStore().getGroups()).isEmpty();
  }

  private void createMemberOnFourthNode(DiskIncarnation assignee) {
    List<NodeId> voters =
        List.of(n3.getId(), cluster.getNode(4).getId(), cluster.getNode(5).getId());
    cluster.awaitResult(n3.getHost().createInitialMember(SHARD, voters, assignee));
  }

  private boolean isSuspectOnDisk(TestNode<ListStore> node) {
    return node.getLogStore().getGroups().get(SHARD).getHardState().suspect();
  }

  @Test
  void initialMemberStartsSuspectAfterRebootEvenIfTheProcessRestartsAgain() {
    DiskIncarnation assignee = n3.getHost().getIncarnation();
    n3.losePower();
    restart(n3);
    n3.kill();
    restart(n3);

    createMemberOnFourthNode(assignee);

    assertThat(isSuspectOnDisk(n3)).isTrue();
  }

  @Test
  void initialMemberThatAnOldDiskLacksStartsSuspect() {
    DiskIncarnation assignee = n3.getHost().getIncarnation();
    SimulatedDisk oldDisk = n3.getDisk().copy();
    createMemberOnFourthNode(assignee);
    n3.replaceDisk(oldDisk);
    restart(n3);

    createMemberOnFourthNode(assignee);

    assertThat(isSuspectOnDisk(n3)).isTrue();
  }

  @Test
  void initialMemberIsNotSuspectAfterProcessRestart() {
    DiskIncarnation assignee = n3.getHost().getIncarnation();
    n3.kill();
    restart(n3);

    createMemberOnFourthNode(assignee);

    assertThat(isSuspectOnDisk(n3)).isFalse();
  }

  @Test
  void trustDiskCoversInitialMembersThatAreCreatedLater() {
    DiskIncarnation assignee = n3.getHost().getIncarnation();
    n3.losePower();
    restart(n3);
    cluster.awaitResult(n3.getHost().trustDisk());

    createMemberOnFourthNode(assignee);

    assertThat(isSuspectOnDisk(n3)).isFalse();
  }

  @Test
  void corruptLeaderStopsAndKeepsItsDataUntilRemoved() {
    appendValues(SHARD, 5);
    n0.getFactory()
        .getMachine(SHARD)
        .getGroup()
        .reportCorruption(new CorruptDataException("injected"));
    cluster.runUntil(() -> getStatus(n0, SHARD).state() == ReplicaState.FAILED);
    appendValues(SHARD, 1);
    assertThat(n0.getLogStore().getGroups()).containsKey(SHARD);

    cluster.removeMember(SHARD, n0);
    cluster.addVoter(SHARD, n0);
    awaitAllValues(n0);
  }

  @Test
  void unsupportedVersionStopsTheNodeInsteadOfFailingTheReplica() {
    Throwable failure =
        catchThrowable(() -> UnsupportedVersionException.checkVersion("entry", 9, 1, 1));

    n0.getFactory().getMachine(SHARD).getGroup().reportCorruption(failure);

    assertThat(catchThrowable(() -> appendValues(SHARD, 1)))
        .hasMessageContaining("fatal error on [n0]")
        .hasCause(failure);
  }

  @Test
  void replicaThatRanOutOfDiskSpaceReopens() {
    DiskFullException failure =
        new DiskFullException(Path.of("/data"), new IOException("injected"));
    n1.getFactory().getMachine(SHARD).getGroup().reportCorruption(failure);
    appendValues(SHARD, 3);
    assertThat(getStatus(n1, SHARD).state()).isEqualTo(ReplicaState.OPENING);
    awaitAllValues(n1);
  }

  @Test
  void majorityThatFailedOnReadErrorsReopens() {
    appendValues(SHARD, 5);
    for (TestNode<ListStore> node : List.of(n0, n1)) {
      Throwable failure = new UnreadableDataException("injected", new IOException("EIO"));
      node.getFactory().getMachine(SHARD).getGroup().reportCorruption(failure);
      cluster.runUntil(() -> getStatus(node, SHARD).state() == ReplicaState.FAILED);
    }

    cluster.runFor(Duration.ofSeconds(35));

    appendValues(SHARD, 1);
    awaitAllValues(n0);
    awaitAllValues(n1);
  }

  @Test
  void damagedSegmentFailsTheReplicaThatReadsIt() {
    n2.kill();
    appendValues(SHARD, 400);
    n0.getDisk().listAllFiles().stream()
        .filter(path -> path.startsWith(TestNode.LOG_DIRECTORY.resolve("segments")))
        .forEach(path -> n0.getDisk().flipBit(path, 8 * n0.getDisk().getFileSize(path) / 2));
    restart(n2);
    cluster.runUntil(() -> getStatus(n0, SHARD).state() == ReplicaState.FAILED);
    awaitAllValues(n2);
  }

  @Test
  void replicaThatFailedOnAWriteErrorReopens() {
    Throwable failure = new UncheckedIOException(new IOException("EIO"));
    n1.getFactory().getMachine(SHARD).getGroup().reportCorruption(failure);
    cluster.runUntil(() -> getStatus(n1, SHARD).state() == ReplicaState.FAILED);
    appendValues(SHARD, 1);

    cluster.runFor(Duration.ofSeconds(35));

    assertThat(getStatus(n1, SHARD).state()).isEqualTo(ReplicaState.FOLLOWER);
    awaitAllValues(n1);
  }
}
