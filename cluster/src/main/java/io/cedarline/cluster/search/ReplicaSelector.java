package io.cedarline.cluster.search;

import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.NodeMetadata;
import io.cedarline.cluster.state.ShardRoute;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.NodeId;
import io.cedarline.search.request.SearchRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas of one search. It ranks the rows once, so that a healthy cluster answers
 * from one row, which is the fewest nodes that hold every shard. Immutable.
 */
final class ReplicaSelector {
  private final @Nullable NodeId preferredNode;
  private final long rowSeed;
  private final Predicate<NodeId> isAvoided;

  /**
   * Scores depend on a replica's term statistics, so by default a search that sorts by score is
   * routed by its query: every coordinator then reads each of its pages from the same row. Any
   * other search has the same order on every replica, and uses the coordinator's own row.
   */
  ReplicaSelector(
      NodeId localNode,
      @Nullable String preference,
      SearchRequest request,
      Predicate<NodeId> isAvoided) {
    boolean local = "_local".equals(preference);
    if (preference != null && !local && preference.startsWith("_")) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT,
          "[preference] value [%s] is not supported; use [_local] or a custom string"
              .formatted(preference));
    }
    boolean scored = request.size() > 0 && request.findScoreClause() >= 0;
    this.preferredNode = local || (preference == null && !scored) ? localNode : null;
    this.rowSeed = preference == null || local ? request.queryHash() : preference.hashCode();
    this.isAvoided = isAvoided;
  }

  /** Returns the best of the route's nodes that are {@code eligible}. */
  Optional<NodeId> chooseNode(ClusterState state, ShardRoute route, Predicate<NodeId> eligible) {
    int preferredRow = preferredNode == null ? -1 : getRow(state, preferredNode);
    List<NodeId> voters = route.getVoterNodes();
    return route.getNodes().stream()
        .filter(eligible)
        .min(
            Comparator.comparing((NodeId node) -> isAvoided.test(node) || !state.isLive(node))
                .thenComparing(node -> !voters.contains(node))
                .thenComparing(node -> !node.equals(preferredNode))
                .thenComparing(node -> getRow(state, node) != preferredRow)
                .thenComparingLong(node -> computeRank(getRow(state, node)))
                .thenComparingLong(node -> computeRank(node.name().hashCode())));
  }

  private long computeRank(int key) {
    return new SplittableRandom((rowSeed << Integer.SIZE) + key).nextLong();
  }

  private static int getRow(ClusterState state, NodeId node) {
    NodeMetadata metadata = state.nodes().get(node);
    return metadata == null ? Integer.MAX_VALUE : metadata.row();
  }
}
