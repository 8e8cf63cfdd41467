package io.cedarline.shard.repair;

import io.cedarline.common.id.NodeId;
import io.cedarline.shard.repair.RepairProtocol.KeyDigest;
import io.cedarline.shard.repair.RepairProtocol.SliceReport;
import io.cedarline.shard.store.TableKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A key in which the replicas of a shard differ, and what a majority of them holds. */
sealed interface Divergence {
  TableKey key();

  /** A majority holds a value with {@code digest}; {@code holder} is one of them. */
  record MajorityValue(TableKey key, long digest, NodeId holder) implements Divergence {}

  record MajorityAbsent(TableKey key) implements Divergence {}

  record NoMajority(TableKey key) implements Divergence {}

  /** Compares {@code reports}, which list their keys. */
  static List<Divergence> findAll(Map<NodeId, SliceReport> reports, int quorumSize) {
    Map<TableKey, Map<Long, List<NodeId>>> holdersByDigest = new LinkedHashMap<>();
    Set<TableKey> misindexed = new HashSet<>();
    reports.forEach(
        (node, report) -> {
          for (KeyDigest key : report.keys()) {
            holdersByDigest
                .computeIfAbsent(key.key(), _ -> new HashMap<>())
                .computeIfAbsent(key.digest(), _ -> new ArrayList<>())
                .add(node);
          }
          for (TableKey key : report.misindexedKeys()) {
            misindexed.add(key);
            holdersByDigest.computeIfAbsent(key, _ -> new HashMap<>());
          }
        });
    List<Divergence> divergences = new ArrayList<>();
    holdersByDigest.forEach(
        (key, holders) -> {
          boolean unanimous =
              holders.values().stream().anyMatch(nodes -> nodes.size() == reports.size());
          if (!unanimous || misindexed.contains(key)) {
            divergences.add(findMajority(key, holders, reports.size(), quorumSize));
          }
        });
    return divergences;
  }

  private static Divergence findMajority(
      TableKey key, Map<Long, List<NodeId>> holders, int reportCount, int quorumSize) {
    int absentCount = reportCount;
    for (Map.Entry<Long, List<NodeId>> entry : holders.entrySet()) {
      if (entry.getValue().size() >= quorumSize) {
        return new MajorityValue(key, entry.getKey(), entry.getValue().getFirst());
      }
      absentCount -= entry.getValue().size();
    }
    return absentCount >= quorumSize ? new MajorityAbsent(key) : new NoMajority(key);
  }
}
