package io.cedarline.cluster.health;

import io.cedarline.cluster.ClusterConfig;
import io.cedarline.cluster.NodePorts;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.shardhost.housekeeping.ClockJumpExchange;
import io.cedarline.shardhost.housekeeping.ConfirmedClock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the conditions of this node that health reports. Thread-safe. */
public record LocalProblems(
    ClusterConfig config,
    NodePorts ports,
    Clock clusterClock,
    ConfirmedClock confirmedClock,
    ClockJumpExchange clockJumps) {
  /** Returns predicates of a sentence about this node. */
  public List<String> listProblems(ClusterState state) {
    List<String> problems = new ArrayList<>();
    long usableBytes = ports.logStore().getUsableBytes();
    if (usableBytes < config.shards().minUsableDiskBytes()) {
      problems.add("has a nearly full disk, with %d usable bytes".formatted(usableBytes));
    }
    List<NodeId> tunneledNodes = ports.transport().listTunneledNodes();
    if (!tunneledNodes.isEmpty()) {
      problems.add("reaches nodes " + tunneledNodes + " only through another node");
    }
    NodeMetadata node = state.nodes().get(ports.transport().getLocalNode());
    Duration jump = confirmedClock.measureUnconfirmedJump();
    if (jump.isPositive() && runsExpiry(node, state)) {
      problems.add(
          ("delays expiry by %d s, because its clock jumped or it was stopped for that long; if the"
               + " time is %s, send [POST /_cluster/confirm_clock] to it, and otherwise correct the"
               + " clock")
              .formatted(jump.toSeconds(), Instant.ofEpochMilli(clusterClock.getEpochMillis())));
    }
    if (clockJumps.isWaitingForMajority() && runsExpiry(node, state)) {
      problems.add(
          "delays expiry, because no majority of the data and cluster manager nodes confirms its"
              + " time; correct the clocks, start the stopped nodes, or remove those that will not"
              + " return with [DELETE /_nodes/{node}]");
    }
    if (node != null && node.slowReason() != null) {
      problems.add("is slow, and hands over its leaderships: " + node.slowReason());
    }
    return problems;
  }

  private static boolean runsExpiry(@Nullable NodeMetadata node, ClusterState state) {
    return node != null
        && node.hasRole(NodeRole.DATA)
        && state.indices().values().stream()
            .anyMatch(index -> index.parseSettings().findEnabledExpiryField().isPresent());
  }
}
