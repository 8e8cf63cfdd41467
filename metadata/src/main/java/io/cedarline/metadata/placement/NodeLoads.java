package io.cedarline.metadata.placement;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * Counts replicas or leaders per node: of each index, and in total, where each counts with its
 * {@link LedGroup#getWeight}. One thread owns an instance.
 */
final class NodeLoads {
  private record IndexOnNode(UUID indexUuid, NodeId node) {}

  private final Map<IndexOnNode, Integer> indexCounts = new HashMap<>();
  private final Map<NodeId, Integer> totalCounts = new HashMap<>();

  private final Map<ShardId, Integer> weights;

  NodeLoads(Map<ShardId, Integer> weights) {
    this.weights = weights;
  }

  private int getWeight(ShardId shardId) {
    return weights.getOrDefault(shardId, 1);
  }

  /** The metadata group is small, so it does not count. */
  void add(ShardId shardId, NodeId node, int delta) {
    if (!shardId.equals(ShardId.METADATA)) {
      indexCounts.merge(new IndexOnNode(shardId.indexUuid(), node), delta, Integer::sum);
      totalCounts.merge(node, delta * getWeight(shardId), Integer::sum);
    }
  }

  void move(ShardId shardId, NodeId source, NodeId target) {
    add(shardId, source, -1);
    add(shardId, target, 1);
  }

  private int getIndexCount(ShardId shardId, NodeId node) {
    return indexCounts.getOrDefault(new IndexOnNode(shardId.indexUuid(), node), 0);
  }

  private int getTotalCount(NodeId node) {
    return totalCounts.getOrDefault(node, 0);
  }

  /** Orders nodes by their share of the shard's index, then by their total, lightest first. */
  Comparator<NodeId> createOrder(ShardId shardId) {
    return Comparator.comparingInt((NodeId node) -> getIndexCount(shardId, node))
        .thenComparingInt(this::getTotalCount);
  }

  /**
   * Returns whether a move evens out the index, or evens out the totals at no cost to the index.
   * Every such move lowers a sum of squares, so balancing ends.
   */
  boolean isImprovement(ShardId shardId, NodeId source, NodeId target) {
    int indexDifference = getIndexCount(shardId, source) - getIndexCount(shardId, target);
    return indexDifference > 1
        || (indexDifference == 1
            && getTotalCount(source) - getTotalCount(target) > getWeight(shardId));
  }
}
