package io.cedarline.replication.testing;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.SimulatedNetwork;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.raft.Membership;
import io.cedarline.replication.FollowerStatus;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.replication.StateMachineFactory;
import io.cedarline.replication.group.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Nodes named n0, n1 and so on, each with the production log store and replication host, on a
 * simulated runtime, disk and network. Methods that wait advance virtual time.
 */
public final class TestCluster<F extends StateMachineFactory> {
  private final SimulatedScheduler scheduler;
  private final SimulatedNetwork network;
  private final List<TestNode<F>> nodes = new ArrayList<>();

  /** {@code factoryProvider} is called at every start of a process. No node is started yet. */
  public TestCluster(long seed, int nodeCount, Function<NodeContext, F> factoryProvider) {
    scheduler = new SimulatedScheduler(seed);
    network = new SimulatedNetwork(scheduler);
    for (int i = 0; i < nodeCount; i++) {
      nodes.add(new TestNode<>(new NodeId("n" + i), scheduler, network, factoryProvider));
    }
  }

  /** Starts every node that is not running, and waits until its replicas have opened. */
  public void startAll() {
    nodes.stream()
        .filter(node -> !node.isRunning())
        .map(TestNode::start)
        .toList()
        .forEach(this::awaitResult);
  }

  /** Creates a group on {@code members}, and returns its first leader. */
  public TestNode<F> createGroup(ShardId shardId, List<TestNode<F>> members) {
    List<NodeId> voters = members.stream().map(TestNode::getId).toList();
    for (TestNode<F> node : members.reversed()) {
      awaitResult(
          node.getHost().createInitialMember(shardId, voters, node.getHost().getIncarnation()));
    }
    return awaitLeader(shardId);
  }

  /** Returns the running node that reports the leadership with the highest term. */
  public Optional<TestNode<F>> findLeader(ShardId shardId) {
    return nodes.stream()
        .filter(
            node ->
                node.findStatus(shardId)
                    .filter(status -> status.state() == ReplicaState.LEADER)
                    .isPresent())
        .max(Comparator.comparingLong(node -> node.findStatus(shardId).orElseThrow().term()));
  }

  public TestNode<F> awaitLeader(ShardId shardId) {
    runUntil(() -> findLeader(shardId).isPresent());
    return findLeader(shardId).orElseThrow();
  }

  public ReplicaStatus awaitLeaderStatus(ShardId shardId) {
    return awaitLeader(shardId).findStatus(shardId).orElseThrow();
  }

  /** Adds {@code node} to a group by copy, and promotes it once it has caught up. */
  public void addVoter(ShardId shardId, TestNode<F> node) {
    awaitResult(node.getHost().joinGroup(shardId, awaitLeader(shardId).getId()));
    ReplicaId learner = node.findStatus(shardId).orElseThrow().replicaId();
    awaitCurrent(shardId, learner);
    Membership membership = awaitLeaderStatus(shardId).membership();
    awaitResult(
        awaitLeader(shardId)
            .getHost()
            .changeMembership(shardId, membership, membership.withVoter(learner)));
  }

  /** Removes the member on {@code node}, and deletes its replica if the node is running. */
  public void removeMember(ShardId shardId, TestNode<F> node) {
    ReplicaStatus status = awaitLeaderStatus(shardId);
    if (status.replicaId().node().equals(node.getId())) {
      ReplicaId successor =
          status.followers().stream()
              .filter(FollowerStatus::current)
              .findFirst()
              .orElseThrow()
              .replicaId();
      transferLeadership(shardId, getNode(successor.node()));
    }
    Membership membership = awaitLeaderStatus(shardId).membership();
    ReplicaId member = findMember(membership, node);
    Membership updated = membership.without(member);
    updated.voters().forEach(voter -> awaitCurrent(shardId, voter));
    awaitResult(awaitLeader(shardId).getHost().changeMembership(shardId, membership, updated));
    if (node.isRunning()) {
      awaitResult(node.getHost().deleteReplica(shardId, member));
    }
  }

  public void transferLeadership(ShardId shardId, TestNode<F> target) {
    ReplicaId member = findMember(awaitLeaderStatus(shardId).membership(), target);
    awaitCurrent(shardId, member);
    awaitLeader(shardId).getHost().transferLeadership(shardId, member);
    runUntil(() -> findLeader(shardId).equals(Optional.of(target)));
  }

  private static ReplicaId findMember(Membership membership, TestNode<?> node) {
    return membership.getMembers().stream()
        .filter(member -> member.node().equals(node.getId()))
        .findFirst()
        .orElseThrow();
  }

  /** Waits until {@code member} leads, or the leader reports it as current. */
  public void awaitCurrent(ShardId shardId, ReplicaId member) {
    runUntil(
        () ->
            findLeader(shardId)
                .flatMap(leader -> leader.findStatus(shardId))
                .filter(status -> status.isCurrent(member))
                .isPresent());
  }

  public <T> T awaitResult(CompletableFuture<T> future) {
    return scheduler.awaitResult(future);
  }

  public void runUntil(BooleanSupplier condition) {
    scheduler.runUntil(condition);
  }

  public void runFor(Duration duration) {
    scheduler.runFor(duration);
  }

  public SimulatedScheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public List<TestNode<F>> getNodes() {
    return List.copyOf(nodes);
  }

  public TestNode<F> getNode(int index) {
    return nodes.get(index);
  }

  public TestNode<F> getNode(NodeId id) {
    return nodes.stream().filter(node -> node.getId().equals(id)).findFirst().orElseThrow();
  }
}
