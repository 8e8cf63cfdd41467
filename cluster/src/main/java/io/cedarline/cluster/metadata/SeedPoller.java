package io.cedarline.cluster.metadata;

import io.cedarline.cluster.metadata.MetadataProtocol.StateVersion;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.StateDelta;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Futures;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an empty node the state of the cluster that most of its seeds belong to, because another
 * cluster can have taken the address of one. Thread-safe.
 */
final class SeedPoller {
  private static final Logger LOG = LoggerFactory.getLogger(SeedPoller.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final LocalState localState;
  private final List<NodeId> otherSeeds;
  private final AtomicBoolean isPolling = new AtomicBoolean();
  private final AtomicBoolean isConflictReported = new AtomicBoolean();

  SeedPoller(Transport transport, LocalState localState, Set<NodeId> seeds) {
    this.transport = transport;
    this.localState = localState;
    otherSeeds =
        seeds.stream().filter(seed -> !seed.equals(transport.getLocalNode())).sorted().toList();
  }

  /** Asks all seeds, unless one has yet to answer an earlier request. */
  void requestState() {
    if (isPolling.compareAndSet(false, true)) {
      Futures.collectAll(otherSeeds.stream().map(this::askSeed).toList())
          .thenCompose(
              answers ->
                  localState.accept(
                      selectState(answers.stream().flatMap(List::stream).toList()).stream()
                          .toList()))
          .whenComplete((_, _) -> isPolling.set(false));
    }
  }

  /** Completes with the seed's whole state, or with none if it is empty or does not answer. */
  private CompletableFuture<List<StateDelta>> askSeed(NodeId seed) {
    return transport
        .request(seed, MetadataProtocol.DISCOVER, StateVersion.of(ClusterState.EMPTY), TIMEOUT)
        .thenApply(answer -> answer.update().deltas())
        .exceptionally(_ -> List.of());
  }

  /** Returns none if {@code states} is empty, or if several clusters rank highest. */
  Optional<StateDelta> selectState(List<StateDelta> states) {
    long highestRank =
        states.stream().mapToLong(state -> computeRank(state, states)).max().orElse(0);
    List<StateDelta> best =
        states.stream().filter(state -> computeRank(state, states) == highestRank).toList();
    List<UUID> clusterUuids = best.stream().map(StateDelta::clusterUuid).distinct().toList();
    if (clusterUuids.size() > 1) {
      if (!isConflictReported.getAndSet(true)) {
        LOG.error(
            "the seeds {} belong to the clusters {}; this empty node joins none until [seeds] names"
                + " only one",
            otherSeeds,
            clusterUuids);
      }
      return Optional.empty();
    }
    return best.stream().max(Comparator.comparingLong(StateDelta::version));
  }

  /** Among clusters with equally many seeds, one that lists this node ranks higher. */
  private long computeRank(StateDelta state, List<StateDelta> states) {
    long seedCount =
        states.stream().filter(other -> other.clusterUuid().equals(state.clusterUuid())).count();
    boolean listsLocalNode =
        state.nodes().puts().stream().anyMatch(node -> node.key().equals(transport.getLocalNode()));
    return 2 * seedCount + (listsLocalNode ? 1 : 0);
  }
}
