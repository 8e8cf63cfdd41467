package io.cedarline.server.monitoring;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.cluster.health.ShardHealth;
import java.util.List;

/** The copies of some shards, counted by state. */
record ShardCounts(long leaders, long active, long initializing, long unassigned) {
  static ShardCounts of(List<ShardHealth> shards) {
    return new ShardCounts(
        shards.stream().filter(ShardHealth::hasLeader).count(),
        countCopies(shards, ShardHealth.State.STARTED),
        countCopies(shards, ShardHealth.State.INITIALIZING),
        countCopies(shards, ShardHealth.State.UNASSIGNED));
  }

  private static long countCopies(List<ShardHealth> shards, ShardHealth.State state) {
    return shards.stream()
        .flatMap(shard -> shard.copies().stream())
        .filter(copy -> copy.state() == state)
        .count();
  }

  double getActivePercent() {
    long total = active + initializing + unassigned;
    return total == 0 ? 100 : 100.0 * active / total;
  }

  /** A moving replica counts as initializing on its new node, and never as relocating. */
  ObjectNode putFields(ObjectNode target) {
    return target
        .put("active_primary_shards", leaders)
        .put("active_shards", active)
        .put("relocating_shards", 0)
        .put("initializing_shards", initializing)
        .put("unassigned_shards", unassigned);
  }
}
