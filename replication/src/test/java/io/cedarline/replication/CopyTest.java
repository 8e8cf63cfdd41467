package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import io.cedarline.raft.RaftConfig;
import io.cedarline.replication.testing.TestNode;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyTest extends ListClusterFixture {
  private static final int MEBIBYTE = 1 << 20;

  private final AtomicInteger chunkRequestCount = new AtomicInteger();

  /** Makes {@code n0} lead and serve copies of eight chunks, at one chunk a second. */
  private void slowDownCopies() {
    n0.kill();
    n0.setSettings(new ReplicationSettings(1, RaftConfig.DEFAULT, MEBIBYTE));
    restart(n0);
    cluster.transferLeadership(SHARD, n0);
    n0.getFactory().setExportPaddingBytes(8 * MEBIBYTE);
    cluster
        .getNetwork()
        .setDropFilter(
            packet -> {
              chunkRequestCount.addAndGet(
                  packet.rpcName().endsWith("copy/read") && !packet.isResponse() ? 1 : 0);
              return false;
            });
  }

  private static List<Path> listCopyFiles(TestNode<ListStore> node) {
    return node.getDisk().listAllFiles().stream()
        .filter(path -> path.startsWith(TestNode.REPLICATION_DIRECTORY) && path.getNameCount() > 3)
        .toList();
  }

  @Test
  void followerBehindTheTrimmedLogGetsCopyUnderItsIdentity() {
    n2.kill();
    appendValues(SHARD, 20);
    trimLog(SHARD);
    n0.kill();
    restart(n2);
    appendValues(SHARD, 1);
    awaitAllValues(n2);
    assertThat(n2.getFactory().getInstallCount()).isEqualTo(1);
    assertThat(getStatus(n2, SHARD).replicaId().number()).isZero();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listCopyFiles(n1)).isEmpty();
    assertThat(listCopyFiles(n2)).isEmpty();
  }

  @Test
  void followerReportsCopyingWhileACopyReplacesItsData() {
    n2.kill();
    appendValues(SHARD, 2);
    trimLog(SHARD);
    restart(n2);

    cluster.runUntil(() -> n2.getLogStore().getGroups().isEmpty());
    assertThat(getStatus(n2, SHARD).state()).isEqualTo(ReplicaState.COPYING);

    awaitAllValues(n2);
    cluster.runUntil(() -> getStatus(n2, SHARD).state() == ReplicaState.FOLLOWER);
  }

  @Test
  void crashAtAnyMomentOfAnInstallLosesNothing() {
    for (int stepCount = 0; stepCount < 60; stepCount++) {
      n2.kill();
      appendValues(SHARD, 1);
      trimLog(SHARD);
      restart(n2);
      cluster.runUntil(() -> !listCopyFiles(n2).isEmpty());
      for (int step = 0; step < stepCount && !listCopyFiles(n2).isEmpty(); step++) {
        long operationCount = n2.getDisk().getOperationCount();
        cluster.runUntil(() -> n2.getDisk().getOperationCount() > operationCount);
      }
      n2.killAndDropUnsyncedWrites();
      restart(n2);
      awaitAllValues(n2);
      cluster.runFor(Duration.ofSeconds(100));
      assertThat(listCopyFiles(n2)).isEmpty();
      assertThat(listCopyFiles(n0)).isEmpty();
    }
  }

  /** Failure mode: a rebuilt replica lacks unread history. */
  @Test
  void retainedLogSurvivesReplacementOfEveryReplica() {
    appendValues(SHARD, 100);
    long lastIndex = getStatus(n0, SHARD).appliedIndex();
    List<LogEntry> expected =
        n0.getFactory().getMachine(SHARD).getGroup().readCommittedEntries(1, lastIndex, MEBIBYTE);
    for (int i = 0; i < 3; i++) {
      cluster.addVoter(SHARD, cluster.getNode(i + 3));
      cluster.removeMember(SHARD, cluster.getNode(i));
      appendValues(SHARD, 5);
    }
    ReplicatedGroup leader = cluster.awaitLeader(SHARD).getFactory().getMachine(SHARD).getGroup();
    assertThat(leader.readCommittedEntries(1, lastIndex, MEBIBYTE))
        .isEqualTo(expected)
        .hasSizeGreaterThan(100);
    assertThat(n0.getLogStore().getGroups()).isEmpty();
    assertThat(n0.getFactory().listSnapshots()).isEmpty();
  }

  @Test
  void slowCopyIsThrottledAndHoldsTheLog() {
    slowDownCopies();
    CompletableFuture<Void> join = n3.getHost().joinGroup(SHARD, n0.getId());
    for (int i = 0; i < 6; i++) {
      appendValues(SHARD, 2);
      trimLog(SHARD);
    }
    assertThat(join).isNotDone();
    cluster.awaitResult(join);
    awaitAllValues(n3);
    assertThat(n3.getFactory().getInstallCount()).isEqualTo(1);
    cluster.runUntil(() -> n0.getLogStore().getGroups().get(SHARD).getFirstIndex() > 30);
  }

  @Test
  void copyIsDiscardedIfTheLogCaughtUpMeanwhile() {
    slowDownCopies();
    n2.kill();
    ListStateMachine untrimmed = n1.getFactory().getMachine(SHARD);
    untrimmed.setTrimEnabled(false);
    appendValues(SHARD, 3);
    trimLog(SHARD);
    restart(n2);
    cluster.runUntil(() -> chunkRequestCount.get() > 0);

    n0.getHost().transferLeadership(SHARD, getStatus(n1, SHARD).replicaId());
    awaitAllValues(n2);
    untrimmed.setTrimEnabled(true);
    appendValues(SHARD, 3);
    cluster.runUntil(() -> chunkRequestCount.get() > 8 && listCopyFiles(n2).isEmpty());
    assertThat(n2.getFactory().getInstallCount()).isZero();
    awaitAllValues(n2);
  }

  @Test
  void copyResumesAfterRestartUnderNewIdentity() {
    slowDownCopies();
    n3.getHost().joinGroup(SHARD, n0.getId());
    cluster.runFor(Duration.ofSeconds(6));
    ReplicaId abandoned = getStatus(n3, SHARD).replicaId();
    n3.killAndDropUnsyncedWrites();
    restart(n3);
    assertThat(n3.getHost().getStatuses()).isEmpty();
    cluster.removeMember(SHARD, n3);

    chunkRequestCount.set(0);
    cluster.addVoter(SHARD, n3);
    assertThat(chunkRequestCount.get()).isBetween(1, 4);
    assertThat(getStatus(n3, SHARD).replicaId().number()).isGreaterThan(abandoned.number());
  }

  @Test
  void damagedCopyIsNotInstalled() {
    slowDownCopies();
    CompletableFuture<Void> join = n3.getHost().joinGroup(SHARD, n0.getId());
    cluster.runFor(Duration.ofSeconds(3));
    Path padding =
        listCopyFiles(n0).stream()
            .filter(path -> path.endsWith("padding"))
            .findFirst()
            .orElseThrow();
    n0.getDisk().flipBit(padding, 8L * 7 * MEBIBYTE);
    assertThatThrownBy(() -> cluster.awaitResult(join)).hasMessageContaining("checksum mismatch");
    assertThat(n3.getHost().getStatuses()).isEmpty();
    cluster.removeMember(SHARD, n3);
    cluster.addVoter(SHARD, n3);
  }

  @Test
  void copyThatDoesNotFitIsRefused() {
    n0.getFactory().setExportPaddingBytes(2 * MEBIBYTE);
    n3.getDisk().setCapacity(MEBIBYTE);
    cluster.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(() -> cluster.awaitResult(n3.getHost().joinGroup(SHARD, n0.getId())))
        .hasMessageContaining("are usable");
  }

  @Test
  void learnerIsPromotedOnlyAfterItsCopyAndOneAtATime() {
    slowDownCopies();
    n3.getHost().joinGroup(SHARD, n0.getId());
    cluster.runFor(Duration.ofSeconds(2));
    Membership membership = getStatus(n0, SHARD).membership();
    Membership promoted = membership.withVoter(membership.learners().getFirst());
    assertThatThrownBy(
            () -> cluster.awaitResult(n0.getHost().changeMembership(SHARD, membership, promoted)))
        .hasMessageContaining("has not caught up");
    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.getNode(4).getHost().joinGroup(SHARD, n0.getId())))
        .hasMessageContaining("already has a learner");
  }

  @Test
  void removalThatLeavesNoCurrentQuorumIsRefused() {
    n2.kill();
    cluster.runFor(Duration.ofSeconds(1));
    Membership membership = getStatus(n0, SHARD).membership();
    Membership updated = membership.without(getStatus(n1, SHARD).replicaId());
    assertThatThrownBy(
            () -> cluster.awaitResult(n0.getHost().changeMembership(SHARD, membership, updated)))
        .hasMessageContaining("too few of the voters");
  }

  @Test
  void joinOverAnOwnedRangeIsRefused() {
    n2.kill();
    splitGroup(SHARD);
    cluster.removeMember(LOWER, n2);
    cluster.removeMember(UPPER, n2);
    restart(n2);
    assertThatThrownBy(() -> cluster.awaitResult(n2.getHost().joinGroup(LOWER, n0.getId())))
        .hasMessageContaining("its range is in use");
  }

  @Test
  void copyCompletesIfAFullChunkWouldOutlastTheRequestTimeout() {
    n0.kill();
    n0.setSettings(new ReplicationSettings(1, RaftConfig.DEFAULT, MEBIBYTE / 32));
    restart(n0);
    cluster.transferLeadership(SHARD, n0);
    n0.getFactory().setExportPaddingBytes(2 * MEBIBYTE);
    cluster.awaitResult(n3.getHost().joinGroup(SHARD, n0.getId()));
    assertThat(n3.getFactory().getInstallCount()).isEqualTo(1);
  }

  /** After a reboot, a peer knows only its applied entries to be committed. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1})
  void interruptedInstallCompletesWhileBothPeersAreSuspect(int rolledBackNodeIndex) {
    n2.kill();
    appendValues(SHARD, 2);
    trimLog(SHARD);
    List<SimulatedDisk> oldDisks = List.of(n0.getDisk().copy(), n1.getDisk().copy());
    appendValues(SHARD, 5);
    restart(n2);
    cluster.runUntil(() -> n2.getFactory().getInstallCount() > 0);
    List.of(n0, n1, n2).forEach(TestNode::losePower);
    if (rolledBackNodeIndex >= 0) {
      cluster.getNode(rolledBackNodeIndex).replaceDisk(oldDisks.get(rolledBackNodeIndex));
    }
    restart(n2);
    assertThat(getStatus(n2, SHARD).state()).isEqualTo(ReplicaState.COPYING);

    cluster.startAll();

    appendValues(SHARD, 1);
    List.of(n0, n1, n2).forEach(this::awaitAllValues);
  }

  /** With one request in flight, the 64 round trips alone take about 6.4 s. */
  @Test
  void copyDoesNotWaitARoundTripForEachChunk() {
    cluster.transferLeadership(SHARD, n0);
    n0.getFactory().setExportPaddingBytes(64 * MEBIBYTE);
    cluster
        .getNetwork()
        .setConditions(new NetworkConditions(Duration.ofMillis(100), 0, 0, 0, Duration.ZERO));

    CompletableFuture<Void> join = n3.getHost().joinGroup(SHARD, n0.getId());
    cluster.runFor(Duration.ofSeconds(4));

    assertThat(join).isCompleted();
  }

  @Test
  void refusedCopyReleasesTheExportAndTheLogOfItsSource() {
    n0.getFactory().setExportPaddingBytes(2 * MEBIBYTE);
    n3.getDisk().setCapacity(MEBIBYTE);
    cluster.runFor(Duration.ofSeconds(2));
    assertThatThrownBy(() -> cluster.awaitResult(n3.getHost().joinGroup(SHARD, n0.getId())))
        .hasMessageContaining("are usable");
    long exportedIndex = getStatus(n0, SHARD).commitIndex();

    cluster.runFor(Duration.ofSeconds(10));
    appendValues(SHARD, 20);
    n0.getFactory().getMachine(SHARD).getGroup().trimPrefix(exportedIndex + 10);
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(listCopyFiles(n0)).isEmpty();
    assertThat(getFirstIndex(n0)).isEqualTo(exportedIndex + 11);
  }

  private static long getFirstIndex(TestNode<ListStore> node) {
    return node.getFactory().getMachine(SHARD).getGroup().getFirstIndex();
  }

  @Test
  void newMemberLeavesTheSpaceThatWritesNeed() {
    n0.getFactory().setExportPaddingBytes(2 * MEBIBYTE);
    n3.kill();
    n3.setSettings(ReplicationSettings.createDefault(2).withMinUsableDiskBytes(3 * MEBIBYTE));
    restart(n3);
    limitUsableSpace(n3, 4 * MEBIBYTE);

    assertThatThrownBy(() -> cluster.awaitResult(n3.getHost().joinGroup(SHARD, n0.getId())))
        .hasMessageContaining("writes need " + 3 * MEBIBYTE);
  }

  private void limitUsableSpace(TestNode<ListStore> node, long usableBytes) {
    long capacity = node.getDisk().getUsedBytes() + 16 * MEBIBYTE;
    node.getDisk().setCapacity(capacity);
    cluster.runFor(Duration.ofSeconds(2));
    node.getDisk().setCapacity(capacity - node.getLogStore().getUsableBytes() + usableBytes);
    cluster.runFor(Duration.ofSeconds(2));
  }

  @Test
  void followerDropsItsOutdatedLogIfTheCopyDoesNotFitBesideIt() {
    appendValues(SHARD, 2000);
    cluster.getNetwork().isolate(n2.getId());
    appendValues(SHARD, 20);
    cluster.runFor(Duration.ofSeconds(2));
    trimLog(SHARD);
    limitUsableSpace(n2, 1000);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(n2.getFactory().getInstallCount()).isEqualTo(1);
    assertThat(getStatus(n2, SHARD).replicaId().number()).isZero();
    awaitAllValues(n2);
  }

  @Test
  void followerThatAnswersButStoresNothingDoesNotHoldTheLog() {
    n2.getRuntime().setMaxPoolDelay(WorkerPool.LOG, Duration.ofDays(100));
    appendValues(SHARD, 20);
    long commitIndex = getStatus(n0, SHARD).commitIndex();
    n0.getFactory().getMachine(SHARD).getGroup().trimPrefix(commitIndex);

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(getFirstIndex(n0)).isLessThan(commitIndex);

    cluster.runFor(Duration.ofSeconds(45));
    assertThat(getFirstIndex(n0)).isEqualTo(commitIndex + 1);
  }

  @Test
  void deletesAnIndexOnADiskWithoutFreeSpace() {
    appendValues(SHARD, 200);
    trimLog(SHARD);
    cluster.runFor(Duration.ofSeconds(2));
    // The first round makes the node release its reserve.
    for (int round = 0; round < 3; round++) {
      n2.getDisk().setCapacity(n2.getDisk().getUsedBytes());
      cluster.runFor(Duration.ofSeconds(2));
    }

    n2.getHost().deleteIndex(SHARD.indexUuid());
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(n2.getLogStore().getGroups()).isEmpty();
  }

  @Test
  void followerKeepsItsOutdatedLogIfTheCopyWouldNotFitWithoutIt() {
    n0.getFactory().setExportPaddingBytes(2 * MEBIBYTE);
    cluster.getNetwork().isolate(n2.getId());
    appendValues(SHARD, 20);
    cluster.runFor(Duration.ofSeconds(2));
    trimLog(SHARD);
    limitUsableSpace(n2, MEBIBYTE);

    cluster.getNetwork().heal();
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(n2.getFactory().getInstallCount()).isZero();
    assertThat(getStatus(n2, SHARD).state()).isEqualTo(ReplicaState.FOLLOWER);
  }

  @Test
  void replicaOfADeletedIndexDoesNotReopenAfterAFailedDeletion() {
    appendValues(SHARD, 200);
    trimLog(SHARD);
    cluster.runFor(Duration.ofSeconds(2));
    n2.getDisk().setCapacity(1);
    cluster.runFor(Duration.ofSeconds(2));

    n2.getHost().deleteIndex(SHARD.indexUuid());
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(getStatus(n2, SHARD).state()).isEqualTo(ReplicaState.OPENING);
    n2.getDisk().removeCapacityLimit();
    cluster.awaitResult(n2.getHost().deleteIndex(SHARD.indexUuid()));
    assertThat(n2.getLogStore().getGroups()).isEmpty();
  }
}
