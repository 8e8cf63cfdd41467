package io.cedarline.relay;

import io.cedarline.relay.CursorLog.Entry;
import io.cedarline.relay.EventOffsets.Range;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what earlier sessions have committed. If a partition misses a commit marker, the producer's
 * next abort there also discards the committed records, which may be events or a cursor. They stay
 * in the log, where a {@code read_uncommitted} consumer finds them. One thread owns an instance.
 */
final class CommitRecovery implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CommitRecovery.class);

  /**
   * The state from which a session continues.
   *
   * @param unstableRanges committed events that may still lack their marker
   * @param discardedEvents committed events that must be written again before any other
   */
  record State(
      @Nullable CursorRecord cursor,
      long cursorOffset,
      int partitionCount,
      List<Range> unstableRanges,
      List<ProducerRecord<byte[], byte[]>> discardedEvents) {}

  private final String topic;
  private final String topicId;
  private final Predicate<Range> openRangeFilter;
  private final PartitionReader committedReader;
  private final PartitionReader uncommittedReader;

  /** {@code openRangeFilter} accepts the ranges that a broker has reported as open. */
  CommitRecovery(RelayConfig config, String topicId, Predicate<Range> openRangeFilter) {
    topic = config.topic();
    this.topicId = topicId;
    this.openRangeFilter = openRangeFilter;
    committedReader = new PartitionReader(config, IsolationLevel.READ_COMMITTED);
    uncommittedReader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED);
  }

  State recoverState(CursorLog cursors, long sessionOffset) throws RelayException {
    Entry latest = cursors.readLatest(sessionOffset);
    CursorLog.Tail tail = cursors.readTail(latest, sessionOffset);
    for (Entry entry : tail.entries()) {
      if (entry.cursor().offset() == tail.committedOffset()
          || (entry.equals(tail.entries().getLast())
              && isCommitted(entry.decodeOffsets(topicId).current()))) {
        latest = entry;
      }
    }
    if (latest != null && latest.isIncomplete()) {
      throw cursors.createLossError(
          ("Kafka committed the cursor at offset %d of topic [%s] without the rest of its"
                  + " transaction, as a late commit request can on brokers older than 2.5")
              .formatted(latest.cursor().offset(), latest.cursor().topic()));
    }
    EventOffsets offsets = latest == null ? EventOffsets.NONE : latest.decodeOffsets(topicId);
    List<Range> unstableRanges = offsets.listRanges().stream().filter(this::isOpen).toList();
    List<ProducerRecord<byte[], byte[]>> discardedEvents = List.of();
    try {
      discardedEvents = readDiscardedEvents(offsets, cursors);
    } catch (TopicAuthorizationException _) {
      if (!offsets.earlier().isEmpty()) {
        throw cursors.createLossError(
            offsets.earlier().getFirst(),
            "may have lost their commit marker; grant the relay [Read] on the topic, so that it can"
                + " check and repair them");
      }
      unstableRanges = offsets.current();
    }
    if (!discardedEvents.isEmpty()) {
      LOGGER.warn(
          "Kafka discarded {} committed records of topic [{}]; the relay writes them again",
          discardedEvents.size(),
          topic);
    }
    return latest == null
        ? new State(null, CursorLog.NO_OFFSET, 0, unstableRanges, discardedEvents)
        : new State(
            latest.decodeCursor(),
            latest.cursor().offset(),
            latest.getPartitionCount(),
            unstableRanges,
            discardedEvents);
  }

  private List<ProducerRecord<byte[], byte[]>> readDiscardedEvents(
      EventOffsets offsets, CursorLog cursors) throws RelayException {
    List<Range> ranges = new ArrayList<>(offsets.listRanges());
    ranges.removeIf(this::isOpen);
    ranges.removeAll(findVisibleRanges(ranges));
    List<ProducerRecord<byte[], byte[]>> events = new ArrayList<>();
    for (Range range : ranges) {
      int previousCount = events.size();
      copyEvents(range, events);
      int copiedCount = events.size() - previousCount;
      if (copiedCount < range.end() - range.start()
          && (copiedCount > 0 || offsets.earlier().contains(range))) {
        throw cursors.createLossError(
            range,
            "were not readable when the relay last checked, and retention or compaction has removed"
                + " them since");
      }
    }
    return events;
  }

  private boolean isOpen(Range range) {
    return openRangeFilter.test(range);
  }

  /** The records of a range share their outcome, but compaction may have removed some. */
  private Set<Range> findVisibleRanges(List<Range> ranges) {
    Set<Range> visibleRanges = new HashSet<>();
    committedReader.readRanges(topic, ranges, (range, _) -> visibleRanges.add(range));
    return visibleRanges;
  }

  /**
   * {@code ranges} are those of one transaction. Only a visible record proves its commit: a deposed
   * leader reports an older transaction as open. Open ranges come last, because they can block.
   */
  private boolean isCommitted(List<Range> ranges) {
    try {
      return !findVisibleRanges(ranges.stream().filter(range -> !isOpen(range)).toList()).isEmpty()
          || !findVisibleRanges(ranges.stream().filter(this::isOpen).toList()).isEmpty();
    } catch (TopicAuthorizationException _) {
      // A committed cursor without its marker has a confirmation.
      return false;
    }
  }

  private void copyEvents(Range range, List<ProducerRecord<byte[], byte[]>> events) {
    uncommittedReader.readRange(
        getPartition(range),
        range.start(),
        range.end(),
        record ->
            events.add(
                new ProducerRecord<>(
                    topic, record.partition(), record.key(), record.value(), record.headers())));
  }

  private TopicPartition getPartition(Range range) {
    return new TopicPartition(topic, range.partition());
  }

  @Override
  public void close() {
    try (committedReader) {
      uncommittedReader.close();
    }
  }
}
