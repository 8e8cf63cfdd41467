package io.cedarline.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.WorkerPool;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.raft.Membership;
import io.cedarline.replication.testing.LatestMembership;
import io.cedarline.replication.testing.TestCluster;
import io.cedarline.replication.testing.TestNode;
import io.cedarline.storage.disk.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Runs writes, reads, trims, splits and replica moves under random faults. Only one node ever gets
 * an old disk, which is the limit of the suspect rule.
 */
final class FaultSimulation {
  private static final ShardId ROOT = new ShardId(new UUID(1, 1), HashRange.ALL);
  private static final List<Long> HASHES =
      HashRange.ALL.divide(4).stream().map(HashRange::start).toList();
  private static final NodeId RESTORED_NODE = new NodeId("n1");
  private static final int STEP_COUNT = 400;

  private final History history = new History();
  private final TestCluster<ListStore> cluster;
  private final RandomGenerator random;
  private final List<ListCommand.Append> acknowledged = new ArrayList<>();
  private SimulatedDisk backup;
  private long lastValue;

  FaultSimulation(long seed) {
    cluster = new TestCluster<>(seed, 4, context -> new ListStore(context.disk(), history));
    random = cluster.getScheduler().createRandom();
  }

  /** Returns the trace hash. */
  long run() {
    cluster.startAll();
    cluster.createGroup(ROOT, cluster.getNodes().subList(0, 3));
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int i = 0; i < 3; i++) {
        submitClientRequests(pick(HASHES));
      }
      if (random.nextInt(4) == 0) {
        runMaintenance(pick(HASHES));
      }
      if (random.nextInt(6) == 0) {
        injectFault(pick(cluster.getNodes()));
      }
      cluster.runFor(
          Duration.ofNanos(random.nextLong(random.nextBoolean() ? 3_000_000 : 300_000_000)));
      assertThat(history.getViolations()).isEmpty();
    }
    healAll();
    cluster.runFor(Duration.ofSeconds(10));
    checkProgress();
    assertThat(history.getViolations()).isEmpty();
    return cluster.getScheduler().getTraceHash();
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private List<ListStateMachine> listMachines(long hash) {
    return cluster.getNodes().stream()
        .filter(TestNode::isRunning)
        .flatMap(node -> node.getFactory().findMachine(hash).stream())
        .toList();
  }

  /** The result may be a deposed leader. */
  private Optional<ListStateMachine> pickLeader(long hash) {
    List<ListStateMachine> leaders =
        listMachines(hash).stream().filter(machine -> machine.getGroup().isLeader()).toList();
    return leaders.isEmpty() ? Optional.empty() : Optional.of(pick(leaders));
  }

  private void submitClientRequests(long hash) {
    ListCommand.Append append = new ListCommand.Append(hash, ++lastValue);
    pickLeader(hash)
        .ifPresent(leader -> leader.execute(append).thenRun(() -> acknowledged.add(append)));
    List<ListStateMachine> machines = listMachines(hash);
    if (!machines.isEmpty()) {
      int appliedCount = history.getValues(hash).size();
      pick(machines)
          .readValues(hash)
          .thenAccept(
              values -> {
                if (values.size() < appliedCount) {
                  history.recordViolation("a read of hash " + hash + " returned a stale list");
                }
              });
    }
  }

  private void runMaintenance(long hash) {
    ListStateMachine leader = pickLeader(hash).orElse(null);
    if (leader == null) {
      return;
    }
    ReplicaStatus status = leader.getGroup().getStatus();
    int choice = random.nextInt(20);
    if (choice < 2 && status.shardId().range().size() > HashRange.HASH_COUNT / HASHES.size()) {
      leader.execute(new ListCommand.Split(status.shardId()));
    } else if (choice < 7) {
      leader.execute(new ListCommand.Trim());
    } else if (choice < 9) {
      cluster
          .getNode(status.replicaId().node())
          .getHost()
          .transferLeadership(status.shardId(), pick(status.membership().voters()));
    } else {
      advanceMove(status);
    }
  }

  /** Takes the next step of adding a fourth voter and then removing any voter. */
  private void advanceMove(ReplicaStatus leader) {
    ShardId shardId = leader.shardId();
    Membership membership = leader.membership();
    ReplicationHost leaderHost = cluster.getNode(leader.replicaId().node()).getHost();
    if (!membership.learners().isEmpty()) {
      ReplicaId learner = membership.learners().getFirst();
      boolean isKept = leader.isCurrent(learner) || random.nextInt(3) > 0;
      leaderHost.changeMembership(
          shardId,
          membership,
          isKept ? membership.withVoter(learner) : membership.without(learner));
    } else if (membership.voters().size() > 3) {
      leaderHost.changeMembership(
          shardId, membership, membership.without(pick(membership.voters())));
    } else {
      for (TestNode<ListStore> node : cluster.getNodes()) {
        if (node.isRunning()
            && membership.voters().stream().noneMatch(voter -> voter.node().equals(node.getId()))) {
          node.findStatus(shardId)
              .filter(removed -> removed.replicaId().number() <= leader.appliedIndex())
              .ifPresentOrElse(
                  removed -> node.getHost().deleteReplica(shardId, removed.replicaId()),
                  () -> node.getHost().joinGroup(shardId, leader.replicaId().node()));
        }
      }
    }
  }

  private void injectFault(TestNode<ListStore> node) {
    if (!node.isRunning()) {
      node.start();
      return;
    }
    switch (random.nextInt(14)) {
      case 0 -> node.kill();
      case 1 -> node.killAndDropUnsyncedWrites();
      case 2 -> {
        node.losePower();
        node.start();
      }
      case 3 -> node.getRuntime().pause();
      case 4 -> cluster.getNetwork().isolate(node.getId());
      case 5 -> cluster.getNetwork().blockLink(node.getId(), pick(cluster.getNodes()).getId());
      case 6 ->
          cluster
              .getNetwork()
              .setConditions(
                  new NetworkConditions(
                      Duration.ofMillis(1), 0.05, 0.05, 0.1, Duration.ofMillis(400)));
      case 7 ->
          node.getRuntime()
              .setMaxPoolDelay(
                  pick(List.copyOf(EnumSet.complementOf(EnumSet.of(WorkerPool.CACHE)))),
                  Duration.ofMillis(50));
      case 8, 9 -> backUpOrRestore(cluster.getNode(RESTORED_NODE));
      default -> healAll();
    }
  }

  private void backUpOrRestore(TestNode<ListStore> node) {
    if (backup == null) {
      backup = node.getDisk().copy();
    } else {
      node.replaceDisk(backup);
      backup = null;
      node.start();
    }
  }

  private void healAll() {
    cluster.getNetwork().heal();
    cluster.getNetwork().setConditions(NetworkConditions.RELIABLE);
    for (TestNode<ListStore> node : cluster.getNodes()) {
      if (node.isRunning()) {
        node.getRuntime().resume();
      } else {
        node.start();
      }
    }
  }

  /**
   * Every group must converge by itself, unless a suspect voter waits for a lost one. That stall is
   * permanent by design, so the operator trusts the suspect's disk, which was never rolled back.
   * The override covers a whole node, so it follows the checks of all other groups.
   */
  private void checkProgress() {
    List<Long> stalledHashes = new ArrayList<>();
    Set<NodeId> nodesToTrust = new TreeSet<>();
    for (long hash : HASHES) {
      if (tryWrite(hash)) {
        checkConvergence(hash);
      } else {
        List<NodeId> suspects = findSuspectsWithLostPeer(hash);
        assertThat(suspects).as(this::describeCluster).isNotEmpty().doesNotContain(RESTORED_NODE);
        stalledHashes.add(hash);
        nodesToTrust.addAll(suspects);
      }
    }
    nodesToTrust.forEach(node -> cluster.getNode(node).getHost().trustDisk());
    for (long hash : stalledHashes) {
      assertThat(tryWrite(hash)).as(this::describeCluster).isTrue();
      checkConvergence(hash);
    }
  }

  private List<NodeId> findSuspectsWithLostPeer(long hash) {
    List<ReplicaId> voters =
        LatestMembership.findVoters(
            cluster.getNodes().stream().map(TestNode::getLogStore),
            new ShardId(ROOT.indexUuid(), HashRange.ALL.divide(4).get(HASHES.indexOf(hash))));
    if (voters.stream().noneMatch(voter -> isLost(voter, hash))) {
      return List.of();
    }
    return voters.stream()
        .filter(voter -> findStatus(voter, hash).filter(ReplicaStatus::suspect).isPresent())
        .map(ReplicaId::node)
        .toList();
  }

  /** A backup that predates a replica removes it. No other fault does. */
  private boolean isLost(ReplicaId member, long hash) {
    return member.node().equals(RESTORED_NODE) && findStatus(member, hash).isEmpty();
  }

  private Optional<ReplicaStatus> findStatus(ReplicaId member, long hash) {
    return cluster.getNode(member.node()).getHost().getStatuses().stream()
        .filter(
            status -> status.replicaId().equals(member) && status.shardId().range().contains(hash))
        .findFirst();
  }

  /** Returns whether the group acknowledges a write within 120 attempts, one per second. */
  private boolean tryWrite(long hash) {
    ListCommand.Append last = null;
    for (int attempt = 0; attempt < 120 && !acknowledged.contains(last); attempt++) {
      ListCommand.Append append = new ListCommand.Append(hash, ++lastValue);
      pickLeader(hash)
          .ifPresent(leader -> leader.execute(append).thenRun(() -> acknowledged.add(append)));
      cluster.runFor(Duration.ofSeconds(1));
      last = append;
    }
    return acknowledged.contains(last);
  }

  /** Every voter that is not lost must apply everything. */
  private void checkConvergence(long hash) {
    assertThat(
            cluster
                .getScheduler()
                .tryRunUntil(() -> haveMembersConverged(hash), Duration.ofMinutes(3)))
        .as(this::describeCluster)
        .isTrue();
    assertThat(history.getValues(hash))
        .doesNotHaveDuplicates()
        .containsAll(
            acknowledged.stream()
                .filter(append -> append.hash() == hash)
                .map(ListCommand.Append::value)
                .toList());
    assertThat(cluster.getNodes())
        .flatMap(node -> node.getHost().getStatuses())
        .noneMatch(status -> status.state() == ReplicaState.FAILED);
  }

  private boolean haveMembersConverged(long hash) {
    return pickLeader(hash)
        .filter(
            leader ->
                leader.getGroup().getMembership().voters().stream()
                    .allMatch(voter -> hasConverged(voter, hash)))
        .isPresent();
  }

  private boolean hasConverged(ReplicaId member, long hash) {
    TestNode<ListStore> node = cluster.getNode(member.node());
    return isLost(member, hash)
        || node.getFactory()
            .findMachine(hash)
            .filter(machine -> machine.getValues(hash).equals(history.getValues(hash)))
            .isPresent();
  }

  private String describeCluster() {
    StringBuilder description = new StringBuilder();
    cluster
        .getNodes()
        .forEach(
            node ->
                node.getHost()
                    .getStatuses()
                    .forEach(status -> description.append('\n').append(status)));
    for (TestNode<ListStore> node : cluster.getNodes()) {
      node.getLogStore()
          .getGroups()
          .forEach(
              (shardId, log) ->
                  description.append(
                      "\nlog of %s on %s: %s"
                          .formatted(shardId.range(), node, log.getMemberships().lastEntry())));
    }
    return description.toString();
  }
}
