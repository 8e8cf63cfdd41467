package io.cedarline.cluster.metadata;

import io.cedarline.cluster.metadata.MetadataProtocol.Rejoin;
import io.cedarline.cluster.metadata.MetadataProtocol.Update;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.NodeMetadata;
import io.cedarline.cluster.state.StateDelta;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Supplier;

/**
 * Returns an empty node to a cluster in which it has no other seed. The node asks those that have
 * connected to it. They may belong to any cluster, so one answers only if its cluster has a
 * metadata leader, still counts the node as a member, and has had and lost each of the node's other
 * seeds. Thread-safe.
 */
final class Rejoiner {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final LocalState localState;
  private final Map<NodeId, String> seeds;
  private final BiPredicate<NodeId, String> knownAddresses;
  private final Set<NodeId> askedNodes = ConcurrentHashMap.newKeySet();

  /** {@code knownAddresses} tells whether this node has known a node at an address. */
  Rejoiner(
      Transport transport,
      LocalState localState,
      Map<NodeId, String> seeds,
      BiPredicate<NodeId, String> knownAddresses) {
    this.transport = transport;
    this.localState = localState;
    this.seeds = seeds;
    this.knownAddresses = knownAddresses;
  }

  /** Asks the connected nodes that are no seeds, except those that have yet to answer. */
  void requestState() {
    Map<String, String> otherSeeds = new TreeMap<>();
    seeds.forEach((seed, address) -> otherSeeds.put(seed.name(), address));
    otherSeeds.remove(transport.getLocalNode().name());
    for (NodeId peer : transport.listKnownNodes()) {
      if (!peer.equals(transport.getLocalNode())
          && !seeds.containsKey(peer)
          && askedNodes.add(peer)) {
        transport
            .request(peer, MetadataProtocol.REJOIN, new Rejoin(otherSeeds), TIMEOUT)
            .thenCompose(update -> localState.accept(update.deltas()))
            .whenComplete((_, _) -> askedNodes.remove(peer));
      }
    }
  }

  void registerHandler(Supplier<CompletableFuture<ClusterState>> latestStateReader) {
    transport.register(
        MetadataProtocol.REJOIN,
        (sender, request) ->
            mayRejoin(localState.get(), sender, request)
                ? latestStateReader
                    .get()
                    .thenApply(
                        state ->
                            new Update(
                                mayRejoin(state, sender, request)
                                    ? List.of(StateDelta.of(state))
                                    : List.of()))
                : CompletableFuture.completedFuture(new Update(List.of())));
  }

  private boolean mayRejoin(ClusterState state, NodeId node, Rejoin request) {
    return isRemaining(state, node)
        && request.otherSeeds().entrySet().stream()
            .allMatch(seed -> hasLeft(state, new NodeId(seed.getKey()), seed.getValue()));
  }

  private boolean hasLeft(ClusterState state, NodeId node, String address) {
    return knownAddresses.test(node, address) && !isRemaining(state, node);
  }

  private static boolean isRemaining(ClusterState state, NodeId node) {
    NodeMetadata metadata = state.nodes().get(node);
    return metadata != null && !metadata.draining();
  }
}
