package io.cedarline.replication;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks, as the replicas of a cluster run, that they agree on leaders and on applied values. */
final class History {
  private record GroupTerm(ShardId shardId, long term) {}

  private final Map<Long, List<Long>> valuesByHash = new HashMap<>();
  private final Map<GroupTerm, ReplicaId> leaders = new HashMap<>();
  private final List<String> violations = new ArrayList<>();

  void recordApplied(long hash, int position, long value) {
    List<Long> values = valuesByHash.computeIfAbsent(hash, _ -> new ArrayList<>());
    if (position == values.size()) {
      values.add(value);
    } else if (position > values.size() || values.get(position) != value) {
      recordViolation(
          "value %d at position %d of hash %d conflicts with %s"
              .formatted(value, position, hash, values));
    }
  }

  void recordLeader(ShardId shardId, long term, ReplicaId leader) {
    ReplicaId previous = leaders.put(new GroupTerm(shardId, term), leader);
    if (previous != null) {
      recordViolation(
          "%s and %s both led term %d of %s".formatted(previous, leader, term, shardId));
    }
  }

  void recordViolation(String description) {
    violations.add(description);
  }

  /** Returns every value that any replica has applied for {@code hash}, in order. */
  List<Long> getValues(long hash) {
    return List.copyOf(valuesByHash.getOrDefault(hash, List.of()));
  }

  List<String> getViolations() {
    return violations;
  }
}
