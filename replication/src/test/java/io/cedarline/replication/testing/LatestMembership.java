package io.cedarline.replication.testing;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.log.GroupLog;
import io.cedarline.storage.log.LogStore;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Finds a group's voters without a leader. A replica's own log may predate some of them. */
public final class LatestMembership {
  private LatestMembership() {}

  /**
   * Returns the voters, previous ones included, in the most up-to-date log that covers {@code
   * shardId}'s first hash.
   */
  public static List<ReplicaId> findVoters(Stream<LogStore> logStores, ShardId shardId) {
    return logStores
        .flatMap(logStore -> logStore.getGroups().values().stream())
        .filter(log -> !log.isCorrupt() && coversFirstHash(log.getShardId(), shardId))
        .max(
            Comparator.comparingLong(GroupLog::getLastSplitIndex)
                .thenComparingLong(log -> log.getTerm(log.getLastIndex()))
                .thenComparingLong(GroupLog::getLastIndex))
        .map(log -> log.getMemberships().lastEntry().getValue().getElectorate())
        .orElse(List.of());
  }

  /** Returns whether {@code candidate} owns the first hash of {@code shardId}. */
  public static boolean coversFirstHash(ShardId candidate, ShardId shardId) {
    return candidate.indexUuid().equals(shardId.indexUuid())
        && candidate.range().contains(shardId.range().start());
  }
}
