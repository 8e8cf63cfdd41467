package io.cedarline.cluster.feed;

import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.ShardLag;
import org.jspecify.annotations.Nullable;

/**
 * A consumer's state over all shards.
 *
 * @param lag null unless every shard has reported, because a partial sum would understate it
 * @param snapshot null exactly if {@code lag} is
 * @param keylessWriteCount the writes without a key that the reporting leaders have applied since
 *     their replicas opened
 * @param lastError the current obstacle on one of the shards that determine {@code state}
 */
public record ConsumerStatus(
    ConsumerConfig config,
    State state,
    @Nullable ShardLag lag,
    @Nullable SnapshotStatus snapshot,
    @Nullable String lastError,
    long keylessWriteCount) {

  /** In rising order of precedence: a consumer has the highest state of any of its shards. */
  public enum State {
    RUNNING,
    /**
     * Running, but the alias that the consumer was created through has left its index, or has
     * written to another one.
     */
    LEFT_BEHIND,
    /** The sink failed, or a shard has no leader. Delivery continues by itself. */
    RETRYING,
    /** A shard has not logged the consumer yet. */
    CREATING,
    /**
     * The start or the sink's cursor lies below a shard's retained log, or beyond what it can have
     * sent.
     */
    FAILED,
    PAUSED
  }
}
