package io.cedarline.storage.log;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Everything that a {@link GroupLog} shows, as an immutable value.
 *
 * @param terms the term of each index from {@code firstIndex - 1} on
 */
record GroupModel(
    ReplicaId replica,
    HardState hardState,
    long firstIndex,
    List<LogEntry> entries,
    List<Long> terms,
    TreeMap<Long, Membership> memberships,
    Map<ShardId, Long> splitIndices) {
  static GroupModel createEmpty(ReplicaId replica, Membership membership) {
    return new GroupModel(
        replica,
        HardState.INITIAL,
        1,
        List.of(),
        List.of(0L),
        new TreeMap<>(Map.of(0L, membership)),
        Map.of());
  }

  static SortedMap<ShardId, GroupModel> readAll(LogStore store) {
    SortedMap<ShardId, GroupModel> groups = new TreeMap<>();
    store.getGroups().forEach((shard, log) -> groups.put(shard, read(log)));
    return groups;
  }

  static GroupModel read(GroupLog log) {
    Map<ShardId, Long> splitIndices = new TreeMap<>();
    ShardId shard = log.getShardId();
    ShardId ancestor = new ShardId(shard.indexUuid(), HashRange.ALL);
    while (!ancestor.equals(shard)) {
      splitIndices.put(ancestor, log.findSplitIndex(ancestor).orElseThrow());
      ancestor = ancestor.getChildren().stream().filter(shard::overlaps).findFirst().orElseThrow();
    }
    return new GroupModel(
        log.getReplicaId(),
        log.getHardState(),
        log.getFirstIndex(),
        log.readEntries(log.getFirstIndex(), Long.MAX_VALUE, Long.MAX_VALUE),
        LongStream.rangeClosed(log.getFirstIndex() - 1, log.getLastIndex())
            .mapToObj(log::getTerm)
            .toList(),
        new TreeMap<>(log.getMemberships()),
        splitIndices);
  }

  long getLastIndex() {
    return firstIndex + entries.size() - 1;
  }

  GroupModel withIdentity(ReplicaId newReplica, HardState newHardState) {
    return new GroupModel(
        newReplica, newHardState, firstIndex, entries, terms, memberships, splitIndices);
  }

  GroupModel markSuspect() {
    return withIdentity(replica, hardState.withSuspect(true));
  }

  /** Keeps the entries up to {@code lastIndex}, and adds {@code suffix}. */
  GroupModel replaceSuffix(long lastIndex, List<LogEntry> suffix) {
    int keptCount = (int) (lastIndex - firstIndex + 1);
    List<LogEntry> newEntries = new ArrayList<>(entries.subList(0, keptCount));
    List<Long> newTerms = new ArrayList<>(terms.subList(0, keptCount + 1));
    TreeMap<Long, Membership> newMemberships = new TreeMap<>(memberships.headMap(lastIndex, true));
    for (LogEntry entry : suffix) {
      newEntries.add(entry);
      newTerms.add(entry.term());
      if (entry.payload() instanceof LogEntry.MembershipChange change) {
        newMemberships.put(entry.index(), change.membership());
      }
    }
    return new GroupModel(
        replica, hardState, firstIndex, newEntries, newTerms, newMemberships, splitIndices);
  }

  GroupModel trimPrefix(long newFirstIndex) {
    int droppedCount = (int) (newFirstIndex - firstIndex);
    return new GroupModel(
        replica,
        hardState,
        newFirstIndex,
        entries.subList(droppedCount, entries.size()),
        terms.subList(droppedCount, terms.size()),
        new TreeMap<>(memberships.tailMap(memberships.lowerKey(newFirstIndex), true)),
        splitIndices);
  }

  GroupModel createChild(ShardId parent, long splitIndex, HardState childHardState) {
    Map<ShardId, Long> newSplitIndices = new TreeMap<>(splitIndices);
    newSplitIndices.put(parent, splitIndex);
    return new GroupModel(
            replica, childHardState, firstIndex, entries, terms, memberships, newSplitIndices)
        .replaceSuffix(splitIndex, List.of());
  }
}
