package io.cedarline.feed;

/**
 * How far a consumer is behind one shard.
 *
 * @param estimated whether {@code eventCount} is extrapolated from parts of the backlog
 * @param millis the age of the oldest undelivered event
 * @param retainedBytes the size of the log that the acknowledged position holds
 */
public record ShardLag(long eventCount, boolean estimated, long millis, long retainedBytes) {
  public static final ShardLag NONE = new ShardLag(0, false, 0, 0);

  /** Returns the lag over the shards of both. */
  public ShardLag combine(ShardLag other) {
    return new ShardLag(
        eventCount + other.eventCount,
        estimated || other.estimated,
        Math.max(millis, other.millis),
        retainedBytes + other.retainedBytes);
  }
}
