package io.cedarline.cluster.startup;

import io.cedarline.cluster.startup.StartupMessages.PeerStatus;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.common.transport.Transport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The latest status of each other node. The control loop owns it. */
final class PeerSurvey {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Transport transport;
  private final EventLoop loop;
  private final Map<NodeId, PeerStatus> statuses = new TreeMap<>();
  private final Set<NodeId> askedPeers = new HashSet<>();

  PeerSurvey(Transport transport, EventLoop loop) {
    this.transport = transport;
    this.loop = loop;
  }

  /** Asks each of {@code peers} that owes no response. */
  void requestStatuses(Set<NodeId> peers) {
    statuses.keySet().retainAll(peers);
    for (NodeId peer : peers) {
      if (askedPeers.add(peer)) {
        transport
            .request(peer, StartupMessages.STATUS, Empty.INSTANCE, TIMEOUT)
            .exceptionally(_ -> PeerStatus.UNREACHABLE)
            .thenAcceptAsync(
                status -> {
                  askedPeers.remove(peer);
                  statuses.put(peer, status);
                },
                loop);
      }
    }
  }

  /** Returns the number of peers whose first request has neither completed nor failed. */
  long countUnknownPeers() {
    return askedPeers.stream().filter(peer -> !statuses.containsKey(peer)).count();
  }

  List<NodeId> listWarmPeers() {
    return statuses.entrySet().stream()
        .filter(entry -> entry.getValue().warm())
        .map(Map.Entry::getKey)
        .toList();
  }

  long findMaxDocumentCount() {
    return statuses.values().stream().mapToLong(PeerStatus::documentCount).max().orElse(0);
  }
}
