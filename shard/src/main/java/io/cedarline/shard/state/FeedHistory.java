package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.Document;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.consumer.ConsumerRegistration;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.SnapshotScan;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.log.HistoryReader.Position;
import io.cedarline.shard.log.LogRecord.SnapshotCopy;
import io.cedarline.shard.store.TableKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * The trim floor, and the consumers that hold it back. A consumer is below the floor only if its
 * start was trimmed before it was logged; every read of it then fails.
 *
 * @param importedPageNumber the last page of events that a restore has logged, or 0
 */
public record FeedHistory(
    Position floor,
    long consumerSetVersion,
    List<ConsumerPosition> consumers,
    Epochs epochs,
    long importedPageNumber) {

  static final FeedHistory EMPTY =
      new FeedHistory(new Position(1, 0), 0, List.of(), Epochs.EMPTY, 0);

  static FeedHistory read(BinaryReader input, int formatVersion) {
    return new FeedHistory(
        new Position(input.readVarLong(), input.readVarLong()),
        input.readVarLong(),
        input.readList(in -> ConsumerPosition.read(in, formatVersion)),
        formatVersion >= 4 ? Epochs.read(input) : Epochs.EMPTY,
        formatVersion >= 4 ? input.readVarLong() : 0);
  }

  void write(BinaryWriter output, int formatVersion) {
    output.writeVarLong(floor.index()).writeVarLong(floor.sequence());
    output.writeVarLong(consumerSetVersion);
    output.writeList(consumers, (consumer, out) -> consumer.write(out, formatVersion));
    if (formatVersion >= 4) {
      epochs.write(output);
      output.writeVarLong(importedPageNumber);
    }
  }

  /** Returns whether this holds data that a leader logs only from feature level 2 on. */
  boolean needsFormatVersion4() {
    return !epochs.entries().isEmpty()
        || importedPageNumber > 0
        || consumers.stream().anyMatch(ConsumerPosition::hasSecondLevelFields);
  }

  /** Returns the consumer that holds the oldest history. */
  public Optional<ConsumerPosition> findSlowestConsumer() {
    return consumers.stream()
        .min(Comparator.comparingLong(ConsumerPosition::getLowestAcknowledged));
  }

  /**
   * Returns whether {@code position} is above the floor, and no consumer needs an earlier event.
   */
  public boolean canTrimTo(Position position) {
    return position.index() > floor.index()
        && consumers.stream().allMatch(each -> each.getLowestAcknowledged() >= position.sequence());
  }

  /**
   * Returns the record that must precede a change of the live {@code document}, if a snapshot still
   * lacks it.
   */
  public Optional<SnapshotCopy> findCopyBeforeChange(TableKey key, Document document) {
    List<UUID> recipients = new ArrayList<>();
    for (ConsumerPosition consumer : consumers) {
      if (consumer.needsCopy(key.key().hash(), document)) {
        recipients.add(consumer.registration().uuid());
      }
    }
    return recipients.isEmpty()
        ? Optional.empty()
        : Optional.of(new SnapshotCopy(recipients, key.getDocumentId(), document));
  }

  boolean isOptedIn(Origin origin) {
    return consumers.stream().anyMatch(each -> each.registration().origins().contains(origin));
  }

  FeedHistory trimTo(Position position) {
    if (!canTrimTo(position)) {
      throw new IllegalStateException("cannot trim " + this + " to " + position);
    }
    // An entry from before an import starts at a sequence number that was skipped.
    long sequence = Math.max(position.sequence(), floor.sequence());
    return new FeedHistory(
        new Position(position.index(), sequence),
        consumerSetVersion,
        consumers,
        epochs.retainFrom(sequence),
        importedPageNumber);
  }

  /** Makes {@code sequence} the first that can be read. There must be no consumer. */
  FeedHistory skipTo(long sequence) {
    return new FeedHistory(
        new Position(floor.index(), sequence),
        consumerSetVersion,
        consumers,
        epochs,
        importedPageNumber);
  }

  FeedHistory setConsumers(
      long version, List<ConsumerRegistration> registrations, HashRange range, long nextSequence) {
    if (version <= consumerSetVersion) {
      return this;
    }
    List<ConsumerPosition> updated = new ArrayList<>();
    for (ConsumerRegistration registration : registrations) {

      updated.add(
          consumers.stream()
              .filter(known -> known.registration().uuid().equals(registration.uuid()))
              .findFirst()
              .orElseGet(
                  () ->
                      ConsumerPosition.startAt(
                          registration, range, getStartSequence(registration, nextSequence))));
    }
    return new FeedHistory(floor, version, List.copyOf(updated), epochs, importedPageNumber);
  }

  private long getStartSequence(ConsumerRegistration registration, long nextSequence) {
    return switch (registration.start().kind()) {
      case NOW, SNAPSHOT -> nextSequence;
      case EARLIEST -> floor.sequence();
      case SEQUENCE -> registration.start().value();
      case TIME ->
          throw new IllegalStateException("the start of " + registration + " is not resolved");
    };
  }

  FeedHistory setSnapshot(UUID consumerUuid, SnapshotScan scan) {
    return updateConsumer(consumerUuid, consumer -> consumer.withSnapshot(scan));
  }

  FeedHistory acknowledge(UUID consumerUuid, RangePositions positions) {
    return updateConsumer(
        consumerUuid,
        consumer -> consumer.withAcknowledged(consumer.acknowledged().mergeByMaximum(positions)));
  }

  FeedHistory setCursorLimit(UUID consumerUuid, CursorLimit limit) {
    return updateConsumer(consumerUuid, consumer -> consumer.withCursorLimit(limit));
  }

  FeedHistory rewindConsumer(UUID consumerUuid, long position, CursorLimit limit) {
    return updateConsumer(consumerUuid, consumer -> consumer.rewindTo(position, limit));
  }

  FeedHistory recordReadStart(UUID consumerUuid, long firstReadId, HashRange range, int capacity) {
    return updateConsumer(
        consumerUuid, consumer -> consumer.recordReadStart(firstReadId, range, capacity));
  }

  FeedHistory beginEpoch(long id, long firstSequence) {
    return new FeedHistory(
        floor,
        consumerSetVersion,
        consumers,
        epochs.beginEpoch(id, firstSequence),
        importedPageNumber);
  }

  FeedHistory withImportedPageNumber(long pageNumber) {
    return new FeedHistory(floor, consumerSetVersion, consumers, epochs, pageNumber);
  }

  private FeedHistory updateConsumer(UUID uuid, UnaryOperator<ConsumerPosition> update) {
    return mapConsumers(
        each -> each.registration().uuid().equals(uuid) ? update.apply(each) : each);
  }

  FeedHistory narrowTo(HashRange range) {
    return mapConsumers(
        consumer ->
            consumer
                .withAcknowledged(consumer.acknowledged().restrictTo(range))
                .withSnapshot(consumer.snapshot().restrictTo(range)));
  }

  private FeedHistory mapConsumers(UnaryOperator<ConsumerPosition> mapper) {
    return new FeedHistory(
        floor,
        consumerSetVersion,
        consumers.stream().map(mapper).toList(),
        epochs,
        importedPageNumber);
  }
}
