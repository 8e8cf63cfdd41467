package io.cedarline.shard.consumer;

import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The committed feed state of a replica at one log index.
 *
 * @param floorSequence the lowest sequence number that can be read
 * @param nextSequence the sequence number that the next event will get
 * @param consumerSetVersion the version of the last applied {@code SetConsumers}, or 0
 */
public record FeedState(
    long floorSequence,
    long nextSequence,
    long consumerSetVersion,
    List<ConsumerPosition> consumers) {

  public Optional<ConsumerPosition> findConsumer(UUID uuid) {
    return consumers.stream().filter(each -> each.registration().uuid().equals(uuid)).findFirst();
  }

  /**
   * Returns whether the log up to {@code nextSequence} may lack a part of the consumer's snapshot.
   */
  public boolean isSnapshotPending(ConsumerRegistration consumer) {
    return consumer.start().equals(ConsumerStart.SNAPSHOT)
        && findConsumer(consumer.uuid()).map(each -> each.snapshot().isRunning()).orElse(true);
  }
}
