package io.cedarline.metadata.placement;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.metadata.state.ClusterState;
import io.cedarline.metadata.state.NodeInfo;
import io.cedarline.metadata.state.NodeMetadata;
import io.cedarline.metadata.state.NodeRole;
import io.cedarline.metadata.state.ShardRoute;
import java.util.Collection;
import java.util.Optional;

/** Keeps a node from dropping a role that the cluster still needs from it. */
public final class RoleGuard {
  public static final ErrorType MISSING_ROLE = new ErrorType(409, "missing_role_exception");

  private RoleGuard() {}

  /** Returns an error message if {@code state} gives {@code node} a voter outside its roles. */
  public static Optional<String> findVoterWithoutRole(
      ClusterState state, NodeId node, Collection<NodeRole> roles) {
    return state.routes().values().stream()
        .filter(route -> !roles.contains(getRole(route)) && route.getVoterNodes().contains(node))
        .findFirst()
        .map(route -> describeProblem(route, node, "is a voter of"));
  }

  /**
   * Throws {@link #MISSING_ROLE} unless {@code info} may replace its registration in {@code state},
   * which must be current. Only a drain with {@code allow_shrink} may lower a target below three.
   */
  public static void checkRegistration(ClusterState state, NodeInfo info) {
    NodeMetadata known = state.nodes().get(info.id());
    if (known == null || info.listRoles().containsAll(known.info().listRoles())) {
      return;
    }
    ClusterState changed = state.toBuilder().putNode(known.withInfo(info)).build();
    Optional<String> problem =
        findVoterWithoutRole(state, info.id(), info.listRoles())
            .or(
                () ->
                    findShrinkingGroup(state, changed)
                        .map(
                            route -> describeProblem(route, info.id(), "is needed as a voter of")));
    if (problem.isPresent()) {
      throw new CedarlineException(MISSING_ROLE, problem.get());
    }
  }

  private static Optional<ShardRoute> findShrinkingGroup(ClusterState before, ClusterState after) {
    return before.routes().values().stream()
        .filter(route -> route.getVoterNodes().size() >= VoterCounts.MIN_FAULT_TOLERANT_COUNT)
        .filter(route -> VoterCounts.losesFaultTolerance(before, after, getRole(route)))
        .findFirst();
  }

  private static NodeRole getRole(ShardRoute route) {
    return NodeRole.getVoterRole(route.shardId());
  }

  private static String describeProblem(ShardRoute route, NodeId node, String relation) {
    return "[roles] lacks [%s], but node [%s] %s [%s]; start it with that role and drain it first"
        .formatted(getRole(route), node, relation, route.shardId());
  }
}
