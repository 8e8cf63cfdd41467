package io.cedarline.shard.event;

import io.cedarline.common.id.ShardId;

/** Identifies an event by the shard that logged it, which a later split does not change. */
public record EventId(ShardId shard, long sequence) {
  /** Returns the form that the API uses. */
  @Override
  public String toString() {
    return formatPrefix(shard) + sequence;
  }

  /** Returns what precedes the sequence number in {@link #toString}. */
  public static String formatPrefix(ShardId shard) {
    return shard + "_";
  }
}
