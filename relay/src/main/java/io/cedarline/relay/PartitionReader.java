package io.cedarline.relay;

import static java.util.Objects.requireNonNull;

import io.cedarline.relay.EventOffsets.Range;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads ranges of offsets at one isolation level. One thread owns it. */
final class PartitionReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** Without progress for this long, the consumer may be connected to a deposed leader. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** Receives records in the order of their offsets. */
  interface Listener {
    void acceptRecord(ConsumerRecord<byte[], byte[]> record);
  }

  private final Consumer<byte[], byte[]> consumer;

  PartitionReader(RelayConfig config, IsolationLevel isolationLevel) {
    consumer = KafkaClients.createConsumer(config, isolationLevel);
  }

  /** A deposed leader answers with an old offset, so the result is only a lower bound. */
  long fetchEndOffset(TopicPartition partition) {
    return consumer.endOffsets(List.of(partition)).values().iterator().next();
  }

  Map<TopicPartition, Long> fetchEndOffsets(Collection<TopicPartition> partitions) {
    return consumer.endOffsets(partitions);
  }

  /** Returns the first offset that retention has left. */
  long fetchStartOffset(TopicPartition partition) {
    return consumer.beginningOffsets(List.of(partition)).values().iterator().next();
  }

  /** Waits until all records before {@code endOffset} are readable. Deleted ones are skipped. */
  void readRange(TopicPartition partition, long startOffset, long endOffset, Listener listener) {
    readRanges(
        partition.topic(),
        List.of(new Range(partition.partition(), startOffset, endOffset)),
        (_, record) -> listener.acceptRecord(record));
  }

  /** Like {@link #readRange} for disjoint {@code ranges}, whose partitions share each request. */
  void readRanges(
      String topic,
      List<Range> ranges,
      BiConsumer<Range, ConsumerRecord<byte[], byte[]>> listener) {
    if (ranges.isEmpty()) {
      return;
    }
    // The unread ranges of each partition, by their end offsets.
    Map<TopicPartition, NavigableMap<Long, Range>> unreadRanges = new HashMap<>();
    for (Range range : ranges) {
      unreadRanges
          .computeIfAbsent(new TopicPartition(topic, range.partition()), _ -> new TreeMap<>())
          .put(range.end(), range);
    }
    List<TopicPartition> partitions = List.copyOf(unreadRanges.keySet());
    consumer.assign(partitions);
    consumer.beginningOffsets(partitions).forEach(consumer::seek);
    long unreadCount = seekUnreadRanges(unreadRanges);
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    while (!unreadRanges.isEmpty()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        TopicPartition partition = unreadRanges.keySet().iterator().next();
        throw new TimeoutException(
            "cannot read ["
                + partition
                + "] up to offset "
                + requireNonNull(unreadRanges.get(partition)).firstKey());
      }
      // Partitions that stay assigned keep their positions.
      consumer.assign(List.copyOf(unreadRanges.keySet()));
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        Map.Entry<Long, Range> entry =
            requireNonNull(unreadRanges.get(new TopicPartition(topic, record.partition())))
                .higherEntry(record.offset());
        if (entry != null && record.offset() >= entry.getValue().start()) {
          listener.accept(entry.getValue(), record);
        }
      }
      long previousCount = unreadCount;
      unreadCount = seekUnreadRanges(unreadRanges);
      if (unreadCount < previousCount) {
        deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      }
    }
  }

  /**
   * Removes finished ranges and partitions, and seeks to the next range of each other partition.
   * Returns the number of offsets between the positions and the ends of the last ranges.
   */
  private long seekUnreadRanges(Map<TopicPartition, NavigableMap<Long, Range>> unreadRanges) {
    long unreadCount = 0;
    for (Map.Entry<TopicPartition, NavigableMap<Long, Range>> entry : unreadRanges.entrySet()) {
      NavigableMap<Long, Range> ranges = entry.getValue();
      long position = consumer.position(entry.getKey());
      ranges.values().removeIf(range -> Math.max(position, range.start()) >= range.end());
      if (!ranges.isEmpty()) {
        long nextOffset = Math.max(position, ranges.firstEntry().getValue().start());
        if (nextOffset > position) {
          consumer.seek(entry.getKey(), nextOffset);
        }
        unreadCount += ranges.lastKey() - nextOffset;
      }
    }
    unreadRanges.values().removeIf(Map::isEmpty);
    return unreadCount;
  }

  @Override
  public void close() {
    consumer.close();
  }
}
