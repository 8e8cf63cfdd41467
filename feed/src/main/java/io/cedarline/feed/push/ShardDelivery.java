package io.cedarline.feed.push;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.AppendRequest;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FormerCursors;
import io.cedarline.feed.RestoredEvents;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.CursorResolution;
import io.cedarline.shard.consumer.CursorResolution.Action;
import io.cedarline.shard.consumer.FeedState;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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

  /** After this many ticks without a request, a query detects a sink that was restored. */
  private static final int IDLE_QUERY_TICK_COUNT = 2;

  private final ShardReplica replica;
  private final UUID consumerUuid;
  private final HashRange range;
  private final Runnable readyListener;

  /** The last cursor that the sink reported and that a leader can have sent, or empty. */
  private RangePositions delivered = RangePositions.EMPTY;

  /** The sink's cursors for the consumer's former feeds; empty until they are queried. */
  private FormerCursors formerCursors = FormerCursors.EMPTY;

  /** False if the sink may have moved since, so that the next batch only queries its cursor. */
  private boolean confirmed;

  /**
   * No leader has sent a higher position: earlier ones sent only what was committed before this
   * term, and this one records each batch.
   */
  private long maxSentPosition;

  /** The last limit that this leader chose, which may not be committed yet. */
  private CursorLimit proposedLimit = CursorLimit.NONE;

  /** The position of the last acknowledgement or rewind, which may not be committed yet. */
  private long proposedPosition;

  /** Why delivery cannot continue from the sink's last cursor. */
  private @Nullable String cursorProblem;

  /** Why delivery cannot continue from the sink's cursor for a former feed. */
  private @Nullable String formerCursorProblem;

  private @Nullable String error;
  private boolean hasCheckedFormerCursors;
  private long idleTickCount;
  private boolean suspendedUntilTick;
  private boolean commandInFlight;
  private boolean closed;

  /** {@code readyListener} runs when delivery can continue, before the next tick. */
  ShardDelivery(ShardReplica replica, UUID consumerUuid, Runnable readyListener) {

    this.readyListener = readyListener;
    this.replica = replica;
    this.consumerUuid = consumerUuid;
    range = replica.getShardId().range();
    maxSentPosition = replica.getFeedState().nextSequence();
  }

  ShardReplica getReplica() {
    return replica;
  }

  /** A restored consumer's position is unknown until its former cursors are accepted. */
  DeliveryProgress getProgress(ConsumerConfig consumer) {
    if (formerCursorProblem != null) {
      return new DeliveryProgress(RangePositions.EMPTY, formerCursorProblem, true);
    }
    return new DeliveryProgress(
        hasCheckedFormerCursors || consumer.formerFeeds().isEmpty()
            ? delivered
            : RangePositions.EMPTY,
        error,
        cursorProblem != null && cursorProblem.equals(error));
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

  /** Ends this delivery, because the replica's role or the consumer's sink has changed. */
  void close() {
    closed = true;
  }

  /** A closed delivery must not send: it may have read entries that a later leader committed. */
  boolean isClosed() {
    return closed;
  }

  /** Returns whether the next batch with events must wait for a {@link FormerCursorQuery}. */
  boolean needsFormerCursors(ConsumerConfig consumer) {
    return confirmed && formerCursors.entries().size() != consumer.formerFeeds().size();
  }

  FormerCursors getFormerCursors() {
    return formerCursors;
  }

  /** Makes the next batch with events wait for a new {@link FormerCursorQuery}. */
  void discardFormerCursors() {
    formerCursors = FormerCursors.EMPTY;
  }

  CompletableFuture<Boolean> checkRestoredEventsLeft() {
    return RestoredEvents.existFrom(replica, getDeliveredPosition());
  }

  /** Returns the requests that the sink must accept first, after which the query is repeated. */
  List<AppendRequest> handleFormerCursors(FormerCursorQuery query, boolean hasRestoredEventsLeft) {
    try {
      FormerCursorQuery.Acceptance acceptance =
          query.verifySink(range, !isStart(getDeliveredPosition()), hasRestoredEventsLeft);
      formerCursorProblem = null;
      if (acceptance.claims().isEmpty()) {
        formerCursors = acceptance.cursors();
        hasCheckedFormerCursors = true;
      }
      return acceptance.claims();
    } catch (CedarlineException e) {
      suspend(e.getReason());
      formerCursorProblem = e.getReason();
      return List.of();
    }
  }

  /** A query has no token, because it must not change the stored one. */
  SinkBatch addToken(SinkBatch batch) {
    return batch.to() > batch.from()
        ? batch.withToken(replica.getFeedState().epochs().computeToken(batch.to()))
        : batch;
  }

  void recordSentBatch(SinkBatch batch) {
    idleTickCount = 0;
    maxSentPosition = Math.max(maxSentPosition, batch.to());
  }

  void handleResult(BatchResult result, ConsumerConfig consumer, Executor loop) {
    if (!result.accepted()) {
      formerCursors = FormerCursors.EMPTY;
    }
    RangePositions cursor = result.cursor();
    long position = cursor.findMaximum().orElseThrow();
    long maxPosition = Math.min(maxSentPosition, getLatestLimit().maxPosition());
    if (position > maxPosition) {
      refuseCursor(
          new RestoreFence(result).hasFencedPart()
              ? "a restore of a backup of this consumer has taken over the sink, so further events"
                  + " could repeat those that it delivers; delete this consumer, or set another"
                  + " sink"
              : "the sink is at sequence number %d, beyond the end of what shard [%s] can have sent, at %d"
                  .formatted(position, replica.getShardId(), maxPosition),
          loop);
      runIfStillLeader(() -> logLimit(maxPosition, loop), loop);
      return;
    }
    String problem = findProblem(cursor);
    String tokenProblem =
        problem == null ? findTokenProblem(position, result.tokens(), consumer) : null;
    if (tokenProblem != null) {
      refuseCursor(tokenProblem, loop);
      return;
    }
    delivered = cursor;
    if (problem == null) {
      acceptCursor(loop);
    } else {
      refuseCursor(problem, loop);
    }
  }

  private @Nullable String findTokenProblem(
      long position, @Nullable RangePositions tokens, ConsumerConfig consumer) {
    if (tokens == null) {
      return "the sink returns no [tokens], so its cursor cannot be verified; upgrade the queue, or"
          + " make the sink store tokens as in docs/sink-protocol.md";
    }
    long expected = replica.getFeedState().epochs().computeToken(position);
    for (RangePositions.Entry token :
        tokens.fillGaps(RangePositions.of(range, SinkBatch.NO_TOKEN)).entries()) {
      boolean isMissing = token.position() == SinkBatch.NO_TOKEN;
      if (token.position() == expected
          || (isMissing && (isStart(position) || isAdopted(position, consumer)))) {
        continue;
      }
      return "the sink is at sequence number %d, but lacks the token that shard [%s] sends with that position%s"
          .formatted(
              position,
              replica.getShardId(),
              isMissing
                  ? ". If the cursor predates tokens, was not edited and follows no start from old"
                      + " disks, send "
                      + Action.ADOPT.formatRequest(consumer.name())
                  : ", as after an edit of the sink or a start from old disks");
    }
    return null;
  }

  private boolean isStart(long position) {
    return replica.getFeedState().findConsumer(consumerUuid).stream()
        .allMatch(logged -> position == logged.startSequence());
  }

  private boolean isAdopted(long position, ConsumerConfig consumer) {
    CursorResolution resolution = consumer.resolution();
    return resolution != null
        && resolution
            .adoptedSinkPositions()
            .restrictTo(range)
            .equals(RangePositions.of(range, position));
  }

  private void acceptCursor(Executor loop) {
    cursorProblem = null;
    error = null;
    if (needsNewLimit()) {
      // The removal must also supersede this term's limit, which may not be logged yet.
      proposedLimit = getLatestLimit().withMaxPosition(maxSentPosition).withoutMaxPosition();
      logPendingChange(loop);
    }
    // Until that commits, the next leader would refuse the position after a batch, and a trim could
    // pass a lower cursor.
    suspendedUntilTick = isLimitUncommitted();
    confirmed = !suspendedUntilTick;
    acknowledgeDuringSnapshot(loop);
  }

  /** Returns whether the log must record that the sink's cursor is accepted, before any batch. */
  private boolean needsNewLimit() {
    CursorLimit latest = getLatestLimit();
    if (latest.isActive()
        || proposedLimit.equals(CursorLimit.NONE)
        || proposedLimit.version() < latest.version()) {
      return true;
    }
    long acknowledgedPosition =
        replica
            .getFeedState()
            .findConsumer(consumerUuid)
            .map(ConsumerPosition::getLowestAcknowledged)
            .orElse(0L);
    return getDeliveredPosition() < Math.max(acknowledgedPosition, proposedPosition);
  }

  private long getDeliveredPosition() {
    return delivered.findMinimum().orElseThrow();
  }

  /**
   * Only an acknowledgement opens a snapshot's window, so one per tick would limit the scan to one
   * window per tick, whatever the sink's throughput.
   */
  private void acknowledgeDuringSnapshot(Executor loop) {
    ConsumerPosition logged = replica.getFeedState().findConsumer(consumerUuid).orElse(null);
    if (logged != null && logged.snapshot().isRunning()) {
      logPendingChange(loop);
    }
  }

  private void refuseCursor(String problem, Executor loop) {
    cursorProblem = problem;
    confirmed = false;
    suspendedUntilTick = true;
    runIfStillLeader(
        () -> {
          if (cursorProblem != null) {
            suspend(cursorProblem);
          }
        },
        loop);
  }

  /** If a new leader or a child of this shard has moved the sink, nothing has failed. */
  private void runIfStillLeader(Runnable action, Executor loop) {
    replica
        .awaitCommittedState()
        .thenRunAsync(
            () -> {
              if (replica.isLeader() && !closed) {
                action.run();
              }
            },
            loop);
  }

  private void logLimit(long maxPosition, Executor loop) {
    if (cursorProblem == null) {
      return;
    }
    if (!getLatestLimit().isActive()) {
      proposedLimit = getLatestLimit().withMaxPosition(maxPosition);
    }
    logPendingChange(loop);
  }

  private CursorLimit getCommittedLimit() {
    return replica
        .getFeedState()
        .findConsumer(consumerUuid)
        .map(ConsumerPosition::cursorLimit)
        .orElse(CursorLimit.NONE);
  }

  private CursorLimit getLatestLimit() {
    return getCommittedLimit().selectLatest(proposedLimit);
  }

  private boolean isLimitUncommitted() {
    return proposedLimit.version() > getCommittedLimit().version();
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
    if (position < state.floorSequence()) {
      return "the sink is at sequence number %d, but shard [%s] retains events only from %d"
          .formatted(position, replica.getShardId(), state.floorSequence());
    }
    return null;
  }

  /** Records a request without an answer, which the sink may or may not have appended. */
  void handleUnknownOutcome() {
    // The sink may return from a backup.
    formerCursors = FormerCursors.EMPTY;
    confirmed = false;
  }

  /** Leaves this shard out of requests until the next tick, and then queries the cursor again. */
  void suspend(String reason) {
    if (!reason.equals(error) && !reason.equals(formerCursorProblem)) {
      logger.warn("cannot deliver to consumer [{}]: {}", consumerUuid, reason);
    }
    error = reason;
    confirmed = false;
    suspendedUntilTick = true;
  }

  /** Ends a suspension, schedules the query of an idle shard, and logs what has changed. */
  void tick(Executor loop) {
    suspendedUntilTick = false;
    boolean idle = delivered.findMinimum().orElse(-1) >= replica.getFeedState().nextSequence();
    if (idle && ++idleTickCount >= IDLE_QUERY_TICK_COUNT) {
      confirmed = false;
    }
    logPendingChange(loop);
  }

  /** Logs the limit, or else the sink's position. The next tick repeats a command that failed. */
  private void logPendingChange(Executor loop) {
    ConsumerPosition logged = replica.getFeedState().findConsumer(consumerUuid).orElse(null);
    if (logged == null || commandInFlight || closed) {
      return;
    }
    if (isLimitUncommitted()) {
      executeCommand(createLimitCommand(), this::resumeAfterLimitChange, loop);
    } else if (cursorProblem == null && !logged.hasAcknowledged(delivered)) {
      RangePositions positions = delivered;
      proposedPosition = getDeliveredPosition();
      executeCommand(
          new ShardCommand.AcknowledgeDelivery(
              new ShardCommand.Acknowledge(consumerUuid, positions), proposedLimit.version()),
          () -> {
            if (!positions.equals(delivered)) {
              acknowledgeDuringSnapshot(loop);
            }
          },
          loop);
    }
  }

  /** An accepted cursor is always logged, because a higher acknowledgement may still be pending. */
  private ShardCommand createLimitCommand() {
    if (cursorProblem != null) {
      return new ShardCommand.SetCursorLimit(consumerUuid, proposedLimit);
    }
    proposedPosition = getDeliveredPosition();
    return new ShardCommand.RewindConsumer(consumerUuid, proposedPosition, proposedLimit);
  }

  private void executeCommand(ShardCommand command, Runnable onSuccess, Executor loop) {
    commandInFlight = true;
    replica
        .execute(command)
        .whenCompleteAsync(
            (_, failure) -> {
              commandInFlight = false;
              if (failure == null) {
                onSuccess.run();
              }
            },
            loop);
  }

  private void resumeAfterLimitChange() {
    if (!closed && cursorProblem == null && error == null) {
      suspendedUntilTick = false;
      readyListener.run();
    }
  }
}
