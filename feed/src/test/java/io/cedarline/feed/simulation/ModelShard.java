package io.cedarline.feed.simulation;

import io.cedarline.common.id.RangePositions;
import io.cedarline.common.id.ShardId;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.ConsumerRegistration;
import io.cedarline.shard.consumer.ConsumerStart;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.FeedState;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.HistoryTrimmedException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** The committed state of one shard. It trims as early as its consumers allow. */
final class ModelShard {
  final ShardId id;

  /** Indexed by sequence number, with the records inherited from ancestors. */
  final List<Event> history = new ArrayList<>();

  private final Map<UUID, ConsumerPosition> consumers = new TreeMap<>();
  private Epochs epochs = Epochs.EMPTY;
  private long pendingEpochId;
  private long floorSequence;
  int acknowledgementCount;
  int readCount;

  ModelShard(ShardId id) {
    this.id = id;
  }

  FeedState getFeedState() {
    return new FeedState(
        floorSequence,
        history.size(),
        1,
        List.copyOf(consumers.values()),
        epochs.retainFrom(floorSequence));
  }

  void addConsumer(ConsumerRegistration registration) {
    long start =
        registration.start().equals(ConsumerStart.EARLIEST) ? floorSequence : history.size();
    consumers.put(registration.uuid(), ConsumerPosition.startAt(registration, id.range(), start));
  }

  void acknowledge(ShardCommand.Acknowledge command) {
    RangePositions positions = command.positions().restrictTo(id.range());
    if (positions.entries().stream().anyMatch(entry -> entry.position() > history.size())) {
      throw new AssertionError(positions + " is beyond the log of " + id);
    }
    acknowledgementCount++;
    ConsumerPosition old = consumers.get(command.consumerUuid());
    consumers.put(
        command.consumerUuid(), old.withAcknowledged(old.acknowledged().mergeByMaximum(positions)));
    floorSequence =
        consumers.values().stream()
            .mapToLong(ConsumerPosition::getLowestAcknowledged)
            .min()
            .orElseThrow();
  }

  void acknowledgeDelivery(ShardCommand.AcknowledgeDelivery command) {
    ConsumerPosition consumer = consumers.get(command.acknowledgement().consumerUuid());
    if (consumer.cursorLimit().version() <= command.limitVersion()) {
      acknowledge(command.acknowledgement());
    }
  }

  void rewindConsumer(ShardCommand.RewindConsumer command) {
    if (command.position() < floorSequence) {
      throw new HistoryTrimmedException(id, command.position(), floorSequence);
    }
    consumers.computeIfPresent(
        command.consumerUuid(), (_, old) -> old.rewindTo(command.position(), command.limit()));
  }

  void recordReadStart(ShardCommand.RecordReadStart command) {
    consumers.computeIfPresent(
        command.consumerUuid(),
        (_, old) ->
            old.recordReadStart(command.firstReadId(), command.range(), command.capacity()));
  }

  /** Models data of feature level 1, whose next entry begins the epoch {@code nextEpochId}. */
  void removeEpochs(long nextEpochId) {
    epochs = Epochs.EMPTY;
    pendingEpochId = nextEpochId;
  }

  void beginPendingEpoch() {
    beginEpoch(pendingEpochId);
  }

  void beginEpoch(long epochId) {
    epochs = epochs.beginEpoch(epochId, history.size());
  }

  void setCursorLimit(ShardCommand.SetCursorLimit command) {
    consumers.computeIfPresent(
        command.consumerUuid(), (_, old) -> old.withCursorLimit(command.limit()));
  }

  ModelShard createChild(ShardId childId) {
    ModelShard child = new ModelShard(childId);
    child.history.addAll(history);
    child.epochs = epochs;
    child.floorSequence = floorSequence;
    consumers.forEach(
        (uuid, old) ->
            child.consumers.put(
                uuid, old.withAcknowledged(old.acknowledged().restrictTo(childId.range()))));
    return child;
  }
}
