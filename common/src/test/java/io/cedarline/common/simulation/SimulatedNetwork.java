package io.cedarline.common.simulation;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Connects simulated nodes by name; addresses are ignored. The scheduler's thread owns it. */
public final class SimulatedNetwork {
  /** What a filter sees of a message. */
  public record Packet(NodeId sender, NodeId target, String rpcName, boolean isResponse) {}

  private record Link(NodeId sender, NodeId target) {}

  private record Connection(NodeId sender, NodeId target, Lane lane) {}

  private final SimulatedScheduler scheduler;
  private final RandomGenerator random;
  private final Map<NodeId, SimulatedTransport> transports = new HashMap<>();
  private final Set<Link> blockedLinks = new HashSet<>();
  private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
  private final Map<Lane, Long> transferEndNanos = new EnumMap<>(Lane.class);
  private NetworkConditions conditions = NetworkConditions.RELIABLE;
  private final List<Runnable> delayedTransmissions = new ArrayList<>();
  private Predicate<Packet> delayFilter = _ -> false;
  private Predicate<Packet> dropFilter = _ -> false;
  private BiConsumer<Packet, byte[]> messageObserver = (_, _) -> {};
  private final Map<String, Rpc<?, ?>> registeredRpcs = new TreeMap<>();
  private long healCount;

  public SimulatedNetwork(SimulatedScheduler scheduler) {
    this.scheduler = scheduler;
    random = scheduler.createRandom();
  }

  /** Returns the transport of a new process of {@code node}, which replaces any earlier one. */
  public Transport createTransport(NodeId node, SimulatedRuntime runtime) {
    SimulatedTransport transport = new SimulatedTransport(this, node, runtime);
    transports.put(node, transport);
    return transport;
  }

  public void setConditions(NetworkConditions newConditions) {
    conditions = newConditions;
  }

  /** Drops every message that {@code filter} matches when it is sent, until {@link #heal}. */
  public void setDropFilter(Predicate<Packet> filter) {
    dropFilter = filter;
  }

  /** Delays every message that {@code filter} matches until {@link #heal}, as TCP does. */
  public void setDelayFilter(Predicate<Packet> filter) {
    delayFilter = filter;
  }

  /** Passes every encoded request and response to {@code observer}. */
  public void setMessageObserver(BiConsumer<Packet, byte[]> observer) {
    messageObserver = observer;
  }

  void observeMessage(Packet packet, byte[] bytes) {
    messageObserver.accept(packet, bytes);
  }

  /** Returns every RPC that any node has a handler for. */
  public List<Rpc<?, ?>> getRegisteredRpcs() {
    return List.copyOf(registeredRpcs.values());
  }

  void addRegisteredRpc(Rpc<?, ?> rpc) {
    registeredRpcs.put(rpc.name(), rpc);
  }

  /** Drops what {@code sender} sends to {@code target}; the other direction is unaffected. */
  public void blockLink(NodeId sender, NodeId target) {
    blockedLinks.add(new Link(sender, target));
  }

  /** Blocks both directions between every node of one side and every node of the other. */
  public void partition(Collection<NodeId> oneSide, Collection<NodeId> otherSide) {
    for (NodeId one : oneSide) {
      for (NodeId other : otherSide) {
        blockLink(one, other);
        blockLink(other, one);
      }
    }
  }

  /** Partitions {@code node} from all other nodes that have been started. */
  public void isolate(NodeId node) {
    partition(Set.of(node), transports.keySet());
  }

  public boolean isBlocked(NodeId sender, NodeId target) {
    return blockedLinks.contains(new Link(sender, target));
  }

  /** Returns how often {@link #heal} has been called. */
  public long getHealCount() {
    return healCount;
  }

  /** Removes all partitions and filters. The conditions stay. */
  public void heal() {
    healCount++;
    blockedLinks.clear();
    dropFilter = _ -> false;
    delayFilter = _ -> false;
    delayedTransmissions.forEach(Runnable::run);
    delayedTransmissions.clear();
  }

  /** Returns the transport of the running process of {@code node}, or null if there is none. */
  SimulatedTransport findTransport(NodeId node) {
    SimulatedTransport transport = transports.get(node);
    return transport == null || transport.isCrashed() ? null : transport;
  }

  boolean shouldDuplicate() {
    return random.nextDouble() < conditions.duplicationProbability();
  }

  /** Occupies each used connection of {@code lane}, as a large message on a slow link does. */
  public void occupyLane(Lane lane, Duration duration) {
    long endNanos = scheduler.getNanoTime() + duration.toNanos();
    lastArrivalNanos.replaceAll(
        (connection, nanos) -> connection.lane() == lane ? Math.max(nanos, endNanos) : nanos);
  }

  /** Like {@link #occupyLane}, but the receivers see the bytes of the large message arrive. */
  public void startSlowTransfer(Lane lane, Duration duration) {
    occupyLane(lane, duration);
    transferEndNanos.put(lane, scheduler.getNanoTime() + duration.toNanos());
  }

  boolean isTransferring(Lane lane) {
    return scheduler.getNanoTime() < transferEndNanos.getOrDefault(lane, 0L);
  }

  /** Runs {@code arrival} when the packet arrives, unless it is lost. */
  void transmit(Packet packet, Lane lane, int byteCount, Runnable arrival) {
    scheduler.addToTrace(packet.rpcName().hashCode() + ((long) byteCount << 32));
    if (packet.sender().equals(packet.target())) {
      scheduler.scheduleAt(scheduler.getNanoTime() + 1, arrival);
      return;
    }
    if (delayFilter.test(packet)) {
      delayedTransmissions.add(() -> transmit(packet, lane, byteCount, arrival));
      return;
    }
    if (isBlocked(packet.sender(), packet.target())
        || dropFilter.test(packet)
        || random.nextDouble() < conditions.lossProbability()) {
      return;
    }
    long maxLatencyNanos = conditions.maxLatency().toNanos();
    long arrivalNanos =
        lastArrivalNanos.merge(
            new Connection(packet.sender(), packet.target(), lane),
            scheduler.getNanoTime() + random.nextLong(maxLatencyNanos / 10, maxLatencyNanos + 1),
            Math::max);
    if (random.nextDouble() < conditions.delayProbability()) {
      arrivalNanos += random.nextLong(conditions.maxDelay().toNanos() + 1);
    }
    scheduler.scheduleAt(arrivalNanos, arrival);
  }
}
