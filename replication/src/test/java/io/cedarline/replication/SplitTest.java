package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.replication.testing.TestNode;
import io.cedarline.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SplitTest extends ListClusterFixture {
  /** Well below the shortest election timeout. */
  private static final Duration ELECTION_FREE_BOUND = Duration.ofMillis(100);

  private static List<ShardId> listShards(TestNode<ListStore> node) {
    return node.getHost().getStatuses().stream().map(ReplicaStatus::shardId).toList();
  }

  @Test
  void parentLeaderLeadsBothChildrenAtOnce() {
    appendValues(SHARD, 5);
    long startNanos = cluster.getScheduler().getNanoTime();
    splitGroup(SHARD);
    assertThat(Duration.ofNanos(cluster.getScheduler().getNanoTime() - startNanos))
        .isLessThan(ELECTION_FREE_BOUND);
    assertThat(List.of(cluster.awaitLeader(LOWER), cluster.awaitLeader(UPPER))).containsOnly(n0);
    appendValues(LOWER, 2);
    appendValues(UPPER, 3);
    List.of(n0, n1, n2).forEach(this::awaitAllValues);
    assertThat(history.getValues(HIGH_HASH)).hasSize(8);
    assertThat(listShards(n2)).containsExactly(LOWER, UPPER);
  }

  @Test
  void childMessagesThatPrecedeTheLocalSplitAreDelivered() {
    n2.kill();
    ListStateMachine follower = n1.getFactory().getMachine(SHARD);
    follower.setApplyEnabled(false);
    execute(SHARD, new ListCommand.Split(SHARD));
    cluster.runFor(Duration.ofMillis(20));

    // Only a pre-vote that arrived before the split can now let the election start.
    cluster.getNetwork().blockLink(n0.getId(), n1.getId());
    long term = n0.getLogStore().getGroups().get(LOWER).getHardState().term();
    follower.setApplyEnabled(true);
    cluster.runFor(ELECTION_FREE_BOUND);
    assertThat(n0.getLogStore().getGroups().get(LOWER).getHardState().term()).isEqualTo(term + 1);
  }

  @Test
  void childrenRecoverFromTheParentStateAfterCrash() {
    appendValues(SHARD, 25);
    splitGroup(SHARD);
    appendValues(LOWER, 1);
    for (TestNode<ListStore> node : List.of(n0, n1, n2)) {
      node.killAndDropUnsyncedWrites();
    }
    cluster.startAll();
    appendValues(UPPER, 1);
    List.of(n0, n1, n2).forEach(this::awaitAllValues);
  }

  @Test
  void nodeThatMissedTheSplitFetchesItWithoutLeader() {
    n2.kill();
    appendValues(SHARD, 50);
    splitGroup(SHARD);
    n0.kill();
    cluster.runFor(Duration.ofSeconds(2));
    restart(n2);
    appendValues(LOWER, 1);
    appendValues(UPPER, 1);
    awaitAllValues(n2);
    assertThat(n2.getFactory().getInstallCount()).isZero();
  }

  @Test
  void missedSplitsAreFetchedInTurnWithGrowingTimeouts() {
    splitGroup(SHARD);
    cluster.runUntil(() -> listShards(n2).size() == 2);
    n2.kill();
    splitGroup(LOWER);
    splitGroup(UPPER);
    n1.kill();
    AtomicInteger requestCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setMessageObserver(
            (packet, _) -> {
              if (packet.rpcName().equals("replication/fetch-prefix")
                  && packet.sender().equals(n2.getId())) {
                requestCount.incrementAndGet();
              }
            });
    cluster
        .getNetwork()
        .setDelayFilter(
            packet -> packet.rpcName().equals("replication/fetch-prefix") && packet.isResponse());

    restart(n2);
    cluster.runUntil(() -> requestCount.get() > 0);
    cluster.runFor(Duration.ofMillis(900));
    assertThat(requestCount).hasValue(1);
    cluster.runFor(Duration.ofSeconds(9));
    assertThat(requestCount).as("requests with timeouts of 1, 2, 4 and 8 s").hasValue(4);

    cluster.getNetwork().heal();
    cluster.runUntil(() -> listShards(n2).size() == 4);
  }

  @Test
  void nodeThatMissedTwoSplitsNeedsNoCopy() {
    n2.kill();
    appendValues(SHARD, 5);
    splitGroup(SHARD);
    appendValues(LOWER, 5);
    splitGroup(LOWER);
    splitGroup(UPPER);
    restart(n2);
    cluster.runUntil(() -> listShards(n2).size() == 4);
    awaitAllValues(n2);
    assertThat(n2.getFactory().getInstallCount()).isZero();
  }

  @Test
  void nodeThatMissedTrimmedSplitCopiesBothChildrenWithoutLeader() {
    appendValues(SHARD, 5);
    n2.kill();
    splitGroup(SHARD);
    appendValues(LOWER, 5);
    trimLog(LOWER);
    trimLog(UPPER);
    n0.kill();
    restart(n2);
    appendValues(LOWER, 1);
    appendValues(UPPER, 1);
    awaitAllValues(n2);
    assertThat(n2.getFactory().getInstallCount()).isEqualTo(2);
    assertThat(getStatus(n2, UPPER).replicaId().number()).isZero();
  }

  @Test
  void siblingThatAwaitsItsCopySurvivesRestart() {
    n2.kill();
    splitGroup(SHARD);
    splitGroup(UPPER);
    List<ShardId> leaves =
        List.of(LOWER, UPPER.getChildren().getFirst(), UPPER.getChildren().getLast());
    leaves.forEach(this::trimLog);
    restart(n2);
    cluster.runUntil(() -> listShards(n2).size() > 1);
    assertThat(n2.getHost().getStatuses())
        .anyMatch(status -> status.state() == ReplicaState.COPYING);
    n2.killAndDropUnsyncedWrites();
    restart(n2);
    leaves.forEach(
        leaf -> cluster.awaitCurrent(leaf, getStatus(n0, leaf).membership().voters().getLast()));
    assertThat(listShards(n2)).isEqualTo(leaves);
  }

  /** Failure mode: a slow replica's split erases the election state of a child. */
  @Test
  void slowSplitterVotesOnlyAfterItsSplitAndKeepsTheVote() {
    ListStateMachine slow = n2.getFactory().getMachine(SHARD);
    slow.setApplyEnabled(false);
    splitGroup(SHARD);
    n0.kill();
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.findLeader(LOWER)).isEmpty();

    slow.setApplyEnabled(true);
    cluster.awaitLeader(LOWER);
    HardState voted = n2.getLogStore().getGroups().get(LOWER).getHardState();
    assertThat(voted.vote()).isEqualTo(cluster.awaitLeaderStatus(LOWER).replicaId());

    // The replay passes the split entry a second time.
    n2.killAndDropUnsyncedWrites();
    cluster.getNetwork().isolate(n2.getId());
    restart(n2);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(n2.getLogStore().getGroups().get(LOWER).getHardState()).isEqualTo(voted);
  }

  @Test
  void childrenOfOldDiskAreSuspect() {
    SimulatedDisk oldDisk = n2.getDisk().copy();
    splitGroup(SHARD);
    n2.replaceDisk(oldDisk);
    n0.kill();
    restart(n2);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(getStatus(n2, LOWER).suspect()).isTrue();
    assertThat(cluster.findLeader(LOWER)).isEmpty();
    restart(n0);
    appendValues(LOWER, 1);
    awaitAllValues(n2);
  }

  @Test
  void suspectFlagStaysOnDiskUntilTheCaughtUpLogIsApplied() {
    n2.losePower();
    appendValues(SHARD, 1);
    restart(n2);
    ListStateMachine machine = n2.getFactory().getMachine(SHARD);
    machine.setApplyEnabled(false);
    cluster.runUntil(() -> !getStatus(n2, SHARD).suspect());
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(n2.getLogStore().getGroups().get(SHARD).getHardState().suspect()).isTrue();
    machine.setApplyEnabled(true);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(n2.getLogStore().getGroups().get(SHARD).getHardState().suspect()).isFalse();
  }

  @Test
  void pendingSplitBlocksMembershipChanges() {
    ListStateMachine leader = n0.getFactory().getMachine(SHARD);
    leader.setApplyEnabled(false);
    leader.execute(new ListCommand.Split(SHARD));
    assertThatThrownBy(() -> cluster.awaitResult(n3.getHost().joinGroup(SHARD, n0.getId())))
        .hasMessageContaining("a split is pending");
  }
}
