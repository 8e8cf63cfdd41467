package io.cedarline.metadata.routing;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.state.ClusterState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Which nodes leave this node's probes unanswered. Thread-safe. */
final class ProbeHistory {
  /** Longer than an election and an ordinary pause, which requests wait for. */
  static final Duration LIVE_NODE_TIMEOUT = Duration.ofSeconds(2);

  /** A longer gap between probes ends a silence, because the node may have returned meanwhile. */
  private static final Duration MAX_PROBE_GAP = Duration.ofSeconds(1);

  private record Silence(long firstProbeNanos, long lastProbeNanos) {}

  private final Clock clock;
  private final Map<NodeId, Silence> silences = new ConcurrentHashMap<>();

  /** Nodes that have answered although the cluster state, which may be stale, has them as down. */
  private final Set<NodeId> returnedNodes = ConcurrentHashMap.newKeySet();

  ProbeHistory(Clock clock) {
    this.clock = clock;
  }

  synchronized void recordProbe(NodeId node) {
    long nowNanos = clock.getNanoTime();
    long firstProbeNanos = findSilence(node).map(Silence::firstProbeNanos).orElse(nowNanos);
    silences.put(node, new Silence(firstProbeNanos, nowNanos));
  }

  /** The answer to any request counts, because that of a probe can come after its timeout. */
  void recordAnswer(NodeId node, ClusterState state) {
    if (state.isLive(node) && !silences.containsKey(node)) {
      return;
    }
    synchronized (this) {
      silences.remove(node);
      if (!state.isLive(node)) {
        returnedNodes.add(node);
      }
    }
  }

  synchronized void observeState(ClusterState state) {
    returnedNodes.removeIf(state::isLive);
  }

  boolean isSilent(NodeId node) {
    return findSilence(node).isPresent();
  }

  /** One unanswered probe suffices for a node that the metadata leader does not hear either. */
  boolean isUnreachable(NodeId node, ClusterState state) {
    long timeoutNanos =
        state.isLive(node) || returnedNodes.contains(node) ? LIVE_NODE_TIMEOUT.toNanos() : 0;
    return findSilence(node)
        .filter(silence -> silence.lastProbeNanos - silence.firstProbeNanos >= timeoutNanos)
        .isPresent();
  }

  private Optional<Silence> findSilence(NodeId node) {
    return Optional.ofNullable(silences.get(node))
        .filter(silence -> clock.getNanoTime() - silence.lastProbeNanos < MAX_PROBE_GAP.toNanos());
  }
}
