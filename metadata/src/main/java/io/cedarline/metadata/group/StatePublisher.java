package io.cedarline.metadata.group;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.transport.Transport;
import io.cedarline.metadata.group.MetadataProtocol.Update;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.StateDelta;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Sends each new version to every live node, once. A node that misses it catches up through the
 * response to its next heartbeat. The metadata group's loop owns the state.
 */
final class StatePublisher {
  private static final int MAX_DELTA_COUNT = 64;

  private final Transport transport;
  private final ClusterFormation formation;
  private final EventLoop loop;
  private final Supplier<ClusterState> stateSupplier;
  private final Deque<EncodedDelta> recentDeltas = new ArrayDeque<>();
  private final Map<NodeId, Long> nodeVersions = new HashMap<>();
  private final EncodedDelta.StateCache stateCache = new EncodedDelta.StateCache();

  /** The version of each node's last large update that is not answered yet. */
  private final Map<NodeId, Long> inFlightVersions = new HashMap<>();

  StatePublisher(
      Transport transport,
      ClusterFormation formation,
      EventLoop loop,
      Supplier<ClusterState> stateSupplier) {
    this.formation = formation;
    this.transport = transport;
    this.loop = loop;
    this.stateSupplier = stateSupplier;
  }

  void recordVersion(NodeId node, long version) {
    nodeVersions.put(node, version);
  }

  /** Returns what a node that has {@code knownVersion} lacks. */
  Update createUpdate(long knownVersion) {
    ClusterState state = stateSupplier.get();
    if (knownVersion >= state.version()) {
      return new Update(List.of());
    }
    if (recentDeltas.isEmpty() || recentDeltas.getFirst().getDelta().baseVersion() > knownVersion) {
      return new Update(List.of(stateCache.encodeState(state)));
    }
    return new Update(
        recentDeltas.stream()
            .filter(encoded -> encoded.getDelta().version() > knownVersion)
            .toList());
  }

  /**
   * Completes once every live node has stored the new version, or its lease on an earlier one has
   * ended. A node that has resumed its heartbeats may hold a lease before it is live again.
   */
  CompletableFuture<Void> publish(StateDelta delta, Predicate<NodeId> isReporting) {
    formation.registerAddresses(stateSupplier.get());
    recentDeltas.addLast(new EncodedDelta(delta));
    if (recentDeltas.size() > MAX_DELTA_COUNT) {
      recentDeltas.removeFirst();
    }
    return CompletableFuture.allOf(
        stateSupplier.get().nodes().values().stream()
            .filter(node -> node.live() || isReporting.test(node.id()))
            .map(node -> publishToNode(node.id(), delta))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> publishToNode(NodeId node, StateDelta delta) {
    CompletableFuture<Void> settled = new CompletableFuture<>();
    // A request can fail at once while the node keeps serving under its lease.
    EventLoop.Timer leaseEnd = loop.schedule(StateLease.DURATION, () -> settled.complete(null));
    long reportedVersion = nodeVersions.getOrDefault(node, 0L);
    long assumedVersion = Math.max(reportedVersion, estimateVersion(node, delta));
    sendUpdate(node, assumedVersion)
        .thenCompose(
            storedVersion ->
                storedVersion < delta.version() && assumedVersion > reportedVersion
                    ? sendUpdate(node, storedVersion)
                    : CompletableFuture.completedFuture(storedVersion))
        .thenAccept(
            storedVersion -> {
              if (storedVersion >= delta.version()) {
                leaseEnd.cancel();
                settled.complete(null);
              }
            });
    return settled;
  }

  /** Is optimistic where that saves a large update. A wrong estimate costs one more request. */
  private long estimateVersion(NodeId node, StateDelta delta) {
    return !nodeVersions.containsKey(node) && EncodedDelta.isLargeState(stateSupplier.get())
        ? delta.baseVersion()
        : inFlightVersions.getOrDefault(node, 0L);
  }

  /** Completes on the loop, with the version that the node has stored. */
  private CompletableFuture<Long> sendUpdate(NodeId node, long knownVersion) {
    long version = stateSupplier.get().version();
    Update update = createUpdate(knownVersion);
    if (update.deltas().stream().anyMatch(EncodedDelta::isLarge)) {
      inFlightVersions.put(node, version);
    }
    return transport
        .request(node, MetadataProtocol.PUBLISH, update, StateLease.DURATION)
        .whenCompleteAsync(
            (stored, failure) -> {
              inFlightVersions.remove(node, version);
              if (failure == null) {
                recordVersion(node, stored.version());
              }
            },
            loop)
        .thenApply(MetadataProtocol.StateVersion::version);
  }
}
