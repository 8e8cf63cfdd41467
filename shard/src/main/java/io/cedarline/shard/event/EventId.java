package io.cedarline.shard.event;

import io.cedarline.common.id.ShardId;

/** Identifies an event by the shard that logged it, which a later split does not change. */
public record EventId(ShardId shard, long sequence) {
  /** Returns the form that the API uses. */
  @Override
  public String toString() {
    return shard + "_" + sequence;
  }
}
