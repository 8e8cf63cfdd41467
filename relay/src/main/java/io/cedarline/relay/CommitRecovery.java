package io.cedarline.relay;

import io.cedarline.relay.CursorLog.Entry;
import io.cedarline.relay.EventOffsets.Range;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
   * @param openRanges committed events that still lack their marker
   * @param discardedEvents committed events that must be written again before any other
   */
  record State(
      @Nullable CursorRecord cursor,
      long cursorOffset,
      int partitionCount,
      List<Range> openRanges,
      List<ProducerRecord<byte[], byte[]>> discardedEvents) {}

  private final String topic;
  private final String topicId;
  private final Map<TopicPartition, Long> openOffsets;
  private final PartitionReader committedReader;
  private final PartitionReader uncommittedReader;

  /** {@code openOffsets} has the start of each committed transaction that lacks its marker. */
  CommitRecovery(RelayConfig config, String topicId, Map<TopicPartition, Long> openOffsets) {
    topic = config.topic();
    this.topicId = topicId;
    this.openOffsets = openOffsets;
    committedReader = new PartitionReader(config, IsolationLevel.READ_COMMITTED);
    uncommittedReader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED);
  }

  State recoverState(CursorLog cursors, long sessionOffset) throws RelayException {
    Entry latest = cursors.readLatest(sessionOffset);
    List<Entry> aborted = cursors.readAborted(latest, sessionOffset);
    for (Entry entry : aborted) {
      if (entry.cursor().offset() == aborted.getLast().getPreviousOffset()) {
        latest = entry;
      }
    }
    List<Range> openRanges = new ArrayList<>();
    List<ProducerRecord<byte[], byte[]>> discardedEvents = new ArrayList<>();
    try {
      if (!aborted.isEmpty() && isCommitted(aborted.getLast().decodeOffsets(topicId).current())) {
        latest = aborted.getLast();
      }
      List<Range> ranges =
          (latest == null ? EventOffsets.NONE : latest.decodeOffsets(topicId)).listRanges();
      Set<Range> visibleRanges =
          findVisibleRanges(ranges.stream().filter(range -> !isOpen(range)).toList());
      for (Range range : ranges) {
        if (isOpen(range)) {
          openRanges.add(range);
        } else if (!visibleRanges.contains(range)) {
          copyEvents(range, discardedEvents);
        }
      }
    } catch (TopicAuthorizationException _) {
      LOGGER.warn(
          "cannot check topic [{}] for discarded events without the [Read] permission", topic);
    }
    if (!discardedEvents.isEmpty()) {
      LOGGER.warn(
          "Kafka discarded {} committed records of topic [{}]; the relay writes them again",
          discardedEvents.size(),
          topic);
    }
    return latest == null
        ? new State(null, CursorLog.NO_OFFSET, 0, openRanges, discardedEvents)
        : new State(
            latest.decodeCursor(),
            latest.cursor().offset(),
            latest.getPartitionCount(),
            openRanges,
            discardedEvents);
  }

  private boolean isOpen(Range range) {
    return range.start() >= openOffsets.getOrDefault(getPartition(range), Long.MAX_VALUE);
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
    return !findVisibleRanges(ranges.stream().filter(range -> !isOpen(range)).toList()).isEmpty()
        || !findVisibleRanges(ranges.stream().filter(this::isOpen).toList()).isEmpty();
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
