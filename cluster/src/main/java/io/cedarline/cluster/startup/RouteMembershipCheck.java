package io.cedarline.cluster.startup;

import io.cedarline.cluster.state.ClusterState;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import io.cedarline.replication.MembershipCheck;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Compares a log with its group's route, once the cluster has had time to reach this node.
 * Thread-safe.
 */
public final class RouteMembershipCheck implements MembershipCheck {
  /** Exceeds the timeout of a connection attempt that a peer began while this machine was down. */
  private static final Duration CONTACT_PERIOD = Duration.ofSeconds(3);

  /**
   * Each end of a connection may probe a former address of the other for 3 s before admitting it.
   */
  private static final Duration ADMISSION_PERIOD = Duration.ofSeconds(6);

  private final NodeId localNode;
  private final Supplier<ClusterState> stateSupplier;
  private volatile boolean awaitingContact = true;

  public RouteMembershipCheck(NodeId localNode, Supplier<ClusterState> stateSupplier) {
    this.localNode = localNode;
    this.stateSupplier = stateSupplier;
  }

  /**
   * Call when the node starts to listen and to look for its cluster. The period is extended if
   * {@code knownNodesSupplier} yields a peer at its end.
   */
  public void startContactPeriod(EventLoop timers, Supplier<List<NodeId>> knownNodesSupplier) {
    timers.schedule(
        CONTACT_PERIOD,
        () -> {
          if (knownNodesSupplier.get().stream().allMatch(localNode::equals)) {
            awaitingContact = false;
          } else {
            timers.schedule(ADMISSION_PERIOD, () -> awaitingContact = false);
          }
        });
  }

  @Override
  public boolean mayHaveOtherVoters(ShardId shardId, long lastIndex) {
    return awaitingContact
        || stateSupplier.get().routes().values().stream()
            .filter(
                route -> route.shardId().overlaps(shardId) && route.membershipIndex() > lastIndex)
            .flatMap(route -> route.getVoterNodes().stream())
            .anyMatch(node -> !node.equals(localNode));
  }
}
