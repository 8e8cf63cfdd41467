package io.cedarline.feed.push;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.FeedState;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer's position in one shard, for as long as the local replica leads. The position only
 * ever comes from the sink's answers. The feed loop owns the state.
 */
final class ShardDelivery {
  private static final Logger logger = LoggerFactory.getLogger(ShardDelivery.class);

  private record Refusal(RangePositions cursor, String problem) {}

  private final ShardReplica replica;
  private final UUID consumerUuid;
  private final HashRange range;

  /** The last usable cursor that the sink reported, or empty. */
  private RangePositions delivered = RangePositions.EMPTY;

  /** False if the sink may have moved since, so that the next batch only queries its cursor. */
  private boolean confirmed;

  /** A cursor from which delivery cannot continue. It stays refused even if the log reaches it. */
  private @Nullable Refusal refusal;

  private @Nullable String error;
  private boolean suspendedUntilTick;
  private boolean acknowledging;

  ShardDelivery(ShardReplica replica, UUID consumerUuid) {
    this.replica = replica;
    this.consumerUuid = consumerUuid;
    range = replica.getShardId().range();
  }

  ShardReplica getReplica() {
    return replica;
  }

  DeliveryProgress getProgress() {
    return new DeliveryProgress(delivered, error, refusal != null && refusal.problem.equals(error));
  }

  /** Returns whether the next batch should carry events. */
  boolean isConfirmed() {
    return confirmed;
  }

  /**
   * Returns an empty batch at the presumed position, if there is anything to tell the sink.
   *
   * @param inFlight the batch that the sink is presumed to accept first
   */
  Optional<SinkBatch> prepareBatch(@Nullable SinkBatch inFlight) {
    FeedState state = replica.getFeedState();
    ConsumerPosition logged = state.findConsumer(consumerUuid).orElse(null);
    if (logged == null || suspendedUntilTick) {
      return Optional.empty();
    }
    long from =
        inFlight != null
            ? inFlight.to()
            : delivered.findMinimum().orElseGet(logged::getLowestAcknowledged);
    return confirmed && from >= state.nextSequence()
        ? Optional.empty()
        : Optional.of(new SinkBatch(range, logged.startSequence(), from, from, List.of()));
  }

  void handleResult(BatchResult result, Executor loop) {
    RangePositions cursor = result.cursor();
    String problem =
        refusal != null && refusal.cursor.equals(cursor) ? refusal.problem : findProblem(cursor);
    if (problem == null) {
      delivered = cursor;
      refusal = null;
      confirmed = true;
      error = null;
      return;
    }
    refusal = new Refusal(cursor, problem);
    confirmed = false;
    suspendedUntilTick = true;
    // If a new leader or a child of this shard has moved the sink, nothing has failed.
    replica
        .awaitCommittedState()
        .thenRunAsync(
            () -> {
              if (replica.isLeader() && refusal != null) {
                suspend(refusal.problem);
              }
            },
            loop);
  }

  /**
   * A current leader's sink is at one position within its retained log. A leader that has been
   * deposed or has split may also find a problem, and loses this object with its role.
   */
  private @Nullable String findProblem(RangePositions cursor) {
    FeedState state = replica.getFeedState();
    long position = cursor.findMinimum().orElseThrow();
    if (cursor.entries().size() > 1) {
      return "the sink has several positions for shard [%s]".formatted(replica.getShardId());
    }
    if (position > state.nextSequence()) {
      return "the sink is at sequence number %d, beyond the end of shard [%s] at %d"
          .formatted(position, replica.getShardId(), state.nextSequence());
    }
    if (position < state.floorSequence()) {
      return "the sink is at sequence number %d, but shard [%s] retains events only from %d"
          .formatted(position, replica.getShardId(), state.floorSequence());
    }
    return null;
  }

  /** Records a request without an answer, which the sink may or may not have appended. */
  void handleUnknownOutcome() {
    confirmed = false;
  }

  /** Leaves this shard out of requests until the next tick, and then queries the cursor again. */
  void suspend(String reason) {
    if (!reason.equals(error)) {
      logger.warn("cannot deliver to consumer [{}]: {}", consumerUuid, reason);
    }
    error = reason;
    confirmed = false;
    suspendedUntilTick = true;
  }

  /** Ends a suspension, and logs the sink's position if it has advanced. */
  void tick(Executor loop) {
    suspendedUntilTick = false;
    ConsumerPosition logged = replica.getFeedState().findConsumer(consumerUuid).orElse(null);
    if (logged == null || acknowledging || logged.hasAcknowledged(delivered)) {
      return;
    }
    acknowledging = true;
    // A failed acknowledgement only holds history longer; the next tick repeats it.
    replica
        .execute(new ShardCommand.Acknowledge(consumerUuid, delivered))
        .whenCompleteAsync((_, _) -> acknowledging = false, loop);
  }
}
