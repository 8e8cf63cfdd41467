package io.cedarline.replication;

import io.cedarline.raft.RaftConfig;

/**
 * The tunable parameters of a {@link ReplicationHost}.
 *
 * @param loopCount the number of event loops for shards; the metadata group has its own
 * @param copyBytesPerSecond the rate at which one node serves replica copies
 */
public record ReplicationSettings(int loopCount, RaftConfig raft, long copyBytesPerSecond) {

  public static ReplicationSettings createDefault(int processorCount) {
    return new ReplicationSettings(
        Math.clamp(processorCount / 2, 1, 8), RaftConfig.DEFAULT, 100L << 20);
  }
}
