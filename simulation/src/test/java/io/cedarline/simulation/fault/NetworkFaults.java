package io.cedarline.simulation.fault;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.common.simulation.SimulatedNetwork;
import io.cedarline.common.transport.Lane;
import io.cedarline.feed.simulation.SimulatedSink;
import io.cedarline.replication.ReplicaState;
import io.cedarline.replication.ReplicaStatus;
import io.cedarline.simulation.cluster.Environment;
import io.cedarline.simulation.cluster.Machine;
import io.cedarline.simulation.history.FeedRecord;
import io.cedarline.simulation.history.History;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Faults between nodes, between clients and nodes, and between nodes and sinks. */
public final class NetworkFaults {
  private final Environment environment;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final FaultTimer timer;
  private final History history;
  private boolean partitioned;

  public NetworkFaults(Environment environment, FaultTimer timer, History history) {
    this.environment = environment;
    this.timer = timer;
    this.history = history;
    random = environment.getRandom();
    network = environment.getNetwork();
  }

  /** Delays the messages of one lane behind a large one, whose bytes keep arriving. */
  public void startSlowTransfer() {
    Duration duration = environment.drawDelay(FaultTimer.LONG);
    network.startSlowTransfer(environment.pickFrom(List.of(Lane.values())), duration);
    timer.undoAfter(duration, () -> {});
  }

  public void degradeNetwork() {
    network.setConditions(
        new NetworkConditions(
            Duration.ofMillis(environment.pick(1, 10, 40)),
            random.nextDouble(0.2),
            random.nextDouble(0.1),
            random.nextDouble(0.2),
            Duration.ofMillis(environment.pick(50, 500, 5000))));
    timer.undoLater(() -> network.setConditions(NetworkConditions.RELIABLE));
  }

  public void isolate(Machine machine) {
    partition(() -> network.isolate(machine.getId()), () -> {});
  }

  /**
   * Splits the nodes in two, for long enough that leases end and a shard elects a leader on each
   * side.
   */
  public void splitNodes() {
    Map<Boolean, List<NodeId>> sides =
        environment.getMachines().stream()
            .map(Machine::getId)
            .collect(Collectors.partitioningBy(_ -> random.nextBoolean()));
    partitionBeyondLeases(() -> network.partition(sides.get(true), sides.get(false)));
  }

  /** Leaves one of the leaders on {@code machine} with only its learners and search replicas. */
  public void cutOffOtherVoters(Machine machine) {
    List<ReplicaStatus> leaders =
        machine.getNode().getReplication().getStatuses().stream()
            .filter(status -> status.state() == ReplicaState.LEADER)
            .filter(status -> !status.shardId().equals(ShardId.METADATA))
            .toList();
    if (leaders.isEmpty()) {
      return;
    }
    List<NodeId> otherVoters =
        environment.pickFrom(leaders).membership().voters().stream()
            .map(ReplicaId::node)
            .filter(node -> !node.equals(machine.getId()))
            .toList();
    List<NodeId> remainingNodes =
        environment.getMachines().stream()
            .map(Machine::getId)
            .filter(node -> !otherVoters.contains(node))
            .toList();
    partition(() -> network.partition(otherVoters, remainingNodes), () -> {});
  }

  /** Keeps the cluster state from a node that still reaches every shard. */
  public void cutMetadataLinks(Machine machine) {
    NodeId node = machine.getId();
    partitionBeyondLeases(
        () ->
            network.setDropFilter(
                packet ->
                    packet.rpcName().startsWith("metadata.")
                        && (packet.sender().equals(node) || packet.target().equals(node))));
  }

  /** Delivers a node's metadata changes only after their timeout, as a stalled connection does. */
  public void delayMetadataRequests(Machine machine) {
    partitionBeyondLeases(
        () ->
            network.setDelayFilter(
                packet ->
                    packet.rpcName().equals("metadata.submit")
                        && !packet.isResponse()
                        && packet.sender().equals(machine.getId())));
  }

  private void partitionBeyondLeases(Runnable cut) {
    partition(
        cut,
        () -> {},
        heal -> timer.undoAfter(environment.drawDelay(FaultTimer.LONG.multipliedBy(3)), heal));
  }

  public void cutOneWayLinks() {
    List<NodeId> nodes = environment.getMachines().stream().map(Machine::getId).toList();
    partition(
        () -> {
          for (int count = random.nextInt(1, 2 * nodes.size()); count > 0; count--) {
            network.blockLink(environment.pickFrom(nodes), environment.pickFrom(nodes));
          }
        },
        () -> {});
  }

  /** Leaves no shard with a majority, and records for how long. */
  public void cutAllLinks() {
    long startNanos = environment.getScheduler().getNanoTime();
    partition(
        () -> network.setDropFilter(_ -> true),
        () ->
            history.outages.add(
                new History.Outage(startNanos, environment.getScheduler().getNanoTime())));
  }

  private void partition(Runnable cut, Runnable onHealed) {
    partition(cut, onHealed, timer::undoLater);
  }

  private void partition(Runnable cut, Runnable onHealed, Consumer<Runnable> healScheduler) {
    if (!partitioned) {
      partitioned = true;
      cut.run();
      healScheduler.accept(
          () -> {
            environment.trace("the partition ends");
            partitioned = false;
            network.heal();
            onHealed.run();
          });
    }
  }

  public void disturbClients() {
    environment.setClientFaultProbability(random.nextDouble(0.4));
    timer.undoLater(() -> environment.setClientFaultProbability(0));
  }

  /** Makes a sink lose, delay and duplicate requests, which may then outlive their sender. */
  public void disturbSink() {
    SimulatedSink.Topic topic = pickTopic();
    topic.setFaultRate(random.nextDouble(0.4));
    topic.setRequestDelay(Duration.ofMillis(environment.pick(1, 100, 3000)));
    timer.undoLater(
        () -> {
          topic.setFaultRate(0);
          topic.setRequestDelay(Duration.ofMillis(1));
        });
  }

  public void stopSink() {
    SimulatedSink.Topic topic = pickTopic();
    topic.setReachable(false);
    timer.undoAfter(
        environment.drawDelay(FaultTimer.LONG.multipliedBy(4)), () -> topic.setReachable(true));
  }

  private SimulatedSink.Topic pickTopic() {
    List<FeedRecord> pushed =
        history.feeds.stream().filter(feed -> feed.spec.sink() != null).toList();
    return environment.getSink().getTopic(environment.pickFrom(pushed).spec.sink().topic());
  }
}
