package io.cedarline.metadata.placement;

import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.metadata.state.NodeRole;
import java.util.stream.Stream;

/** The number of voters that placement gives each shard, and that health and metrics expect. */
public final class VoterCounts {
  /** The smallest group that keeps a majority when one voter stops. */
  public static final int MIN_FAULT_TOLERANT_COUNT = 3;

  private VoterCounts() {}

  /**
   * Returns {@code number_of_replicas} + 1, but three in place of two if the cluster has a third
   * data node. A stopped node counts, so that an outage does not lower the target. See
   * journal/third-voter.md.
   */
  public static int computeTarget(ClusterState state, IndexMetadata index) {
    int requestedCount = index.parseSettings().getReplicaCount() + 1;
    return requestedCount > 1 && canTolerateFault(state, NodeRole.DATA)
        ? Math.max(requestedCount, MIN_FAULT_TOLERANT_COUNT)
        : requestedCount;
  }

  /** Returns the largest odd size, up to {@code maxCount}, that the remaining nodes can hold. */
  static int computeMetadataTarget(ClusterState state, int maxCount) {
    int count = Math.clamp(countRemainingNodes(state, NodeRole.CLUSTER_MANAGER), 1, maxCount);
    return count % 2 == 0 ? count - 1 : count;
  }

  /**
   * Returns whether the metadata group should survive the stop of any node. As for a shard, one
   * copy is the operator's choice, and a second asks for three once the cluster has the nodes for
   * voters.
   */
  public static boolean expectsSpareMetadataVoter(ClusterState state) {
    return countRemainingNodes(state, NodeRole.CLUSTER_MANAGER) > 1
        && state.nodes().values().stream()
                .filter(node -> !node.draining())
                .filter(
                    node -> node.hasRole(NodeRole.CLUSTER_MANAGER) || node.hasRole(NodeRole.DATA))
                .count()
            >= MIN_FAULT_TOLERANT_COUNT;
  }

  /**
   * Returns whether enough nodes with {@code role} remain for a group to survive the stop of any
   * one.
   */
  public static boolean canTolerateFault(ClusterState state, NodeRole role) {
    return countRemainingNodes(state, role) >= MIN_FAULT_TOLERANT_COUNT;
  }

  /**
   * Returns whether the change from {@code before} to {@code after} lowers targets below three
   * voters, so that the controller would remove healthy voters without replacing them.
   */
  static boolean losesFaultTolerance(ClusterState before, ClusterState after) {
    return Stream.of(NodeRole.CLUSTER_MANAGER, NodeRole.DATA)
        .anyMatch(role -> losesFaultTolerance(before, after, role));
  }

  static boolean losesFaultTolerance(ClusterState before, ClusterState after, NodeRole role) {
    return canTolerateFault(before, role) && !canTolerateFault(after, role);
  }

  /** Counts the nodes with {@code role} that are not draining, whether or not they are live. */
  static long countRemainingNodes(ClusterState state, NodeRole role) {
    return state.nodes().values().stream()
        .filter(node -> node.hasRole(role) && !node.draining())
        .count();
  }
}
