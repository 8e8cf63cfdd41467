package io.cedarline.shard.consumer;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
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
    List<ConsumerPosition> consumers,
    Epochs epochs) {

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

  private boolean followsLostEvent(RangePositions positions, RangePositions epochIds) {
    for (RangePositions.Entry id : epochIds.entries()) {
      for (RangePositions.Entry entry : positions.restrictTo(id.range()).entries()) {
        if (id.position() != Epochs.INITIAL_ID
            && entry.position() >= floorSequence
            && epochs.findId(entry.position()) != id.position()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns why no read of this log can have returned {@code positions} with {@code epochIds}. The
   * epoch is not checked for a position without an id, or below the floor.
   */
  public Optional<String> findCursorProblem(
      ShardId shardId, RangePositions positions, RangePositions epochIds) {
    RangePositions ownPositions = positions.restrictTo(shardId.range());
    if (ownPositions.findMaximum().orElse(0) > nextSequence) {
      return Optional.of(
          "invalid [cursor]: it is beyond the end of shard [%s] at sequence number %d"
              .formatted(shardId, nextSequence));
    }
    return followsLostEvent(ownPositions, epochIds)
        ? Optional.of(
            "invalid [cursor]: it follows events that shard [%s] has lost, as after a start from old disks; read without a cursor to continue from the committed position"
                .formatted(shardId))
        : Optional.empty();
  }

  /**
   * Throws a 409 if a position in a gap of {@code epochIds} is beyond the events that this shard
   * has from feature level 1, which alone issued such positions.
   */
  public void requireEpochs(
      String consumerName, RangePositions positions, RangePositions epochIds) {
    for (RangePositions.Entry entry : positions.entries()) {
      if (entry.position() >= floorSequence
          && !epochIds.covers(entry.range())
          && !epochs.isFirstLevelPosition(entry.position())) {
        throw new CedarlineException(
            CursorResolution.UNVERIFIED_CURSOR,
            ("[cursor] has no epoch for range [%s], and would skip events if the cluster has"
                 + " started from old disks. Read without a cursor to continue from the committed"
                 + " position, or send %s to use it anyway")
                .formatted(
                    entry.range(), CursorResolution.Action.ADOPT.formatRequest(consumerName)));
      }
    }
  }
}
