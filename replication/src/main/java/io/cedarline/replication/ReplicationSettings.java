package io.cedarline.replication;

import java.time.Duration;

/**
 * The tunable parameters of a {@link ReplicationHost}.
 *
 * @param loopCount the number of event loops for shards; the metadata group has its own
 * @param tickInterval the time between heartbeats
 * @param electionTicks the minimum election timeout, in ticks
 * @param copyBytesPerSecond the rate at which one node serves replica copies
 */
public record ReplicationSettings(
    int loopCount, Duration tickInterval, int electionTicks, long copyBytesPerSecond) {

  public static ReplicationSettings createDefault(int processorCount) {
    return new ReplicationSettings(
        Math.clamp(processorCount / 2, 1, 8), Duration.ofMillis(100), 10, 100L << 20);
  }
}
