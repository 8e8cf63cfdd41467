package io.cedarline.cluster.health;

import io.cedarline.cluster.metadata.NodeReport;
import io.cedarline.common.id.NodeId;
import java.util.List;
import java.util.stream.Stream;

/** Green tells an operator that the next node may stop, so it waits for the {@code coldNodes}. */
record WarmUpHealth(List<NodeId> coldNodes) {
  static WarmUpHealth of(List<HealthReport> reports) {
    return new WarmUpHealth(
        reports.stream()
            .map(HealthReport::status)
            .filter(NodeReport::warmingUp)
            .map(report -> report.node().id())
            .toList());
  }

  ClusterHealth applyTo(ClusterHealth health) {
    if (health.shards().stream().noneMatch(this::hasColdCopy)) {
      return health;
    }
    String problem = "nodes " + coldNodes + " are warming up after their start";
    return health.withIndexProblems(
        health.shards().stream()
            .map(shard -> hasColdCopy(shard) ? shard.degradeTo(HealthStatus.YELLOW) : shard)
            .toList(),
        Stream.concat(health.indexProblems().stream(), Stream.of(problem)).toList());
  }

  private boolean hasColdCopy(ShardHealth shard) {
    return shard.copies().stream()
        .anyMatch(copy -> copy.node() != null && coldNodes.contains(copy.node()));
  }
}
