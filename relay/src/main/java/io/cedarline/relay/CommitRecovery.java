package io.cedarline.relay;

import static java.util.Objects.requireNonNull;

import io.cedarline.relay.CursorLog.Entry;
import io.cedarline.relay.EventOffsets.Range;
import io.cedarline.relay.OpenTransactions.OpenTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds which cursor earlier sessions have committed, and which events before it no reader can see.
 * A committed record that lacks its marker is open, until an abort discards it. One thread owns an
 * instance.
 */
final class CommitRecovery {
  /**
   * The state from which a session continues.
   *
   * @param partitionCount over which keys have been distributed in this topic, or 0
   * @param undelivered committed events that must be written again before any other
   * @param producerIds of the cursor's transaction and of all later ones
   * @param isTopicReplaced whether the cursor was written for a deleted event topic
   */
  record State(
      @Nullable CursorRecord cursor,
      long cursorOffset,
      int partitionCount,
      EventOffsets undelivered,
      Set<Long> producerIds,
      boolean isTopicReplaced) {}

  private final String topic;
  private final String topicId;
  private final CursorLog cursors;
  private final List<OpenTransaction> openEventTransactions;
  private final PartitionReader committedReader;
  private final PartitionReader uncommittedReader;

  CommitRecovery(
      String topic,
      String topicId,
      CursorLog cursors,
      List<OpenTransaction> openEventTransactions,
      PartitionReader committedReader,
      PartitionReader uncommittedReader) {
    this.topic = topic;
    this.topicId = topicId;
    this.cursors = cursors;
    this.openEventTransactions = openEventTransactions;
    this.committedReader = committedReader;
    this.uncommittedReader = uncommittedReader;
  }

  /**
   * Makes it safe to abort {@code transaction} in the cursor topic, by confirming its cursor if
   * readers have seen its events. Returns whether it belongs to this consumer.
   */
  boolean prepareCursorAbort(OpenTransaction transaction)
      throws RelayException, InterruptedException {
    long offset = transaction.getStartOffset();
    CursorLog.Tail tail =
        cursors.readTail(offset - 1, uncommittedReader.fetchEndOffset(transaction.partition()));
    if (tail.entries().isEmpty() || tail.entries().getFirst().cursor().offset() != offset) {
      AtomicBoolean isSessionRecord = new AtomicBoolean();
      uncommittedReader.readRange(
          transaction.partition(),
          offset,
          offset + 1,
          record -> isSessionRecord.set(cursors.isSessionRecord(record)));
      return isSessionRecord.get();
    }
    if (tail.committedOffset() < offset) {
      Entry entry = tail.entries().getFirst();
      EventOffsets offsets = entry.decodeOffsets(topicId);
      List<Range> closedRanges = listClosedRanges(offsets.current());
      if (!findVisibleRanges(closedRanges).isEmpty()) {
        cursors.writeConfirmation(
            offset, requireNonNull(entry.decodeCursor()), entry.getPartitionCount(), offsets);
      } else if (!closedRanges.isEmpty()
          && copyEvents(closedRanges).isEmpty()
          && !cursors.isReplayChosen(entry, "Kafka lost the marker of " + transaction)) {
        cursors.writeConfirmation(
            offset, requireNonNull(entry.decodeCursor()), entry.getPartitionCount(), offsets);
      }
    }
    return true;
  }

  State recoverState(long sessionOffset) throws RelayException {
    Entry latest = cursors.readLatest(sessionOffset);
    CursorLog.Tail tail =
        cursors.readTail(
            latest == null ? CursorLog.NO_OFFSET : latest.cursor().offset(), sessionOffset);
    for (Entry entry : tail.entries()) {
      if (entry.cursor().offset() == tail.committedOffset()
          || (entry.equals(tail.entries().getLast()) && hasVisibleEvents(entry))) {
        latest = entry;
      }
    }
    if (latest == null) {
      return new State(null, CursorLog.NO_OFFSET, 0, EventOffsets.NONE, Set.of(), false);
    }
    if (latest.isIncomplete()) {
      throw cursors.createLossError(
          ("Kafka committed the cursor at offset %d of topic [%s] without the rest of its"
                  + " transaction, as a late commit request can on brokers older than 2.5")
              .formatted(latest.cursor().offset(), latest.cursor().topic()));
    }
    EventOffsets offsets = latest.decodeOffsets(topicId);
    boolean isTopicReplaced = latest.belongsToDeletedTopic(topicId);
    return new State(
        latest.decodeCursor(),
        latest.cursor().offset(),
        isTopicReplaced ? 0 : latest.getPartitionCount(),
        offsets.withUndeliveredRanges(findUndeliveredRanges(latest, offsets, sessionOffset)),
        // A cursor topic that was copied from another Kafka cluster has that cluster's producer
        // ids.
        isTopicReplaced ? Set.of() : collectProducerIds(latest, tail),
        isTopicReplaced);
  }

  private static Set<Long> collectProducerIds(Entry latest, CursorLog.Tail tail) {
    return Stream.concat(Stream.of(latest), tail.entries().stream())
        .flatMap(entry -> entry.findProducerId().stream())
        .collect(Collectors.toSet());
  }

  /**
   * A closed range that has expired was delivered if its marker was confirmed, and was not if a
   * session has recorded its abort. Otherwise it may have lost its marker and been aborted by hand.
   */
  private List<Range> findUndeliveredRanges(Entry entry, EventOffsets offsets, long sessionOffset)
      throws RelayException {
    List<Range> closedRanges = listClosedRanges(offsets.listRanges());
    Set<Range> deliveredRanges = findVisibleRanges(closedRanges);
    List<Range> expiredRanges =
        closedRanges.stream()
            .filter(range -> !deliveredRanges.contains(range) && !offsets.earlier().contains(range))
            .filter(range -> copyEvents(List.of(range)).isEmpty())
            .toList();
    deliveredRanges.addAll(expiredRanges);
    if (!expiredRanges.isEmpty() && entry.recordsMarkerCheck()) {
      Optional<Set<Integer>> unmarkedPartitions =
          cursors.readMarkerCheck(entry.cursor().offset(), sessionOffset);
      List<Range> unknownRanges =
          expiredRanges.stream()
              .filter(
                  range ->
                      unmarkedPartitions.map(each -> each.contains(range.partition())).orElse(true))
              .toList();
      if (!unknownRanges.isEmpty()
          && cursors.isReplayChosen(
              entry,
              "no relay has confirmed the commit marker of the last page in topic [%s] at %s"
                  .formatted(topic, unknownRanges))) {
        unknownRanges.forEach(deliveredRanges::remove);
      }
    }
    return offsets.listRanges().stream().filter(range -> !deliveredRanges.contains(range)).toList();
  }

  /** Returns the records in {@code ranges}, unless retention or compaction has removed any. */
  Optional<List<ProducerRecord<byte[], byte[]>>> copyAllEvents(List<Range> ranges) {
    long expectedCount = ranges.stream().mapToLong(range -> range.end() - range.start()).sum();
    return Optional.of(copyEvents(ranges)).filter(events -> events.size() == expectedCount);
  }

  private boolean hasVisibleEvents(Entry entry) throws RelayException {
    return !findVisibleRanges(listClosedRanges(entry.decodeOffsets(topicId).current())).isEmpty();
  }

  /** A transaction that starts at one of {@code ranges} includes its partition's later ones. */
  private List<Range> listClosedRanges(List<Range> ranges) {
    List<Range> closedRanges = new ArrayList<>(ranges);
    for (OpenTransaction transaction : openEventTransactions) {
      if (transaction.startsAtAnyOf(ranges)) {
        closedRanges.removeIf(
            range ->
                range.partition() == transaction.partition().partition()
                    && range.start() >= transaction.getStartOffset());
      }
    }
    return closedRanges;
  }

  /** The records of a range share their outcome, but compaction may have removed some. */
  private Set<Range> findVisibleRanges(List<Range> ranges) {
    Set<Range> visibleRanges = new HashSet<>();
    committedReader.readRanges(topic, ranges, (range, _) -> visibleRanges.add(range));
    return visibleRanges;
  }

  private List<ProducerRecord<byte[], byte[]>> copyEvents(List<Range> ranges) {
    List<ProducerRecord<byte[], byte[]>> events = new ArrayList<>();
    uncommittedReader.readRanges(
        topic,
        ranges,
        (_, record) ->
            events.add(
                new ProducerRecord<>(
                    topic, record.partition(), record.key(), record.value(), record.headers())));
    return events;
  }
}
