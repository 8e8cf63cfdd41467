package io.cedarline.cluster.placement;

import io.cedarline.cluster.state.ClusterState;
import io.cedarline.common.id.NodeId;

/**
 * The progress of a node's drain.
 *
 * @param replicaCount the groups, the metadata group included, that have a member on the node
 */
public record DrainStatus(NodeId node, boolean draining, int replicaCount) {
  static DrainStatus of(ClusterState state, NodeId node) {
    return new DrainStatus(
        node,
        NodeCommands.requireNode(state, node).draining(),
        NodeCommands.countReplicas(state, node));
  }

  /** Returns whether the node can be stopped permanently. */
  public boolean isCompleted() {
    return draining && replicaCount == 0;
  }
}
