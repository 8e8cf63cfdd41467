package io.cedarline.relay;

import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes the transactions that have a cursor. A call returns only if every partition has the commit
 * marker, so only the latest page can be undelivered, and the feed still retains it. The relay's
 * thread owns an instance.
 */
final class PageWriter {
  private final SessionProducer producer;
  private final CursorLog cursors;
  private final Topics topics;
  private final Topics.Ids topicIds;
  private final Lock commitLock;
  private final int partitionCount;
  private long cursorOffset;

  /** {@code commitLock} is held from each commit until its markers are recorded. */
  PageWriter(
      SessionProducer producer,
      CursorLog cursors,
      Topics topics,
      Topics.Ids topicIds,
      Lock commitLock,
      int partitionCount,
      long cursorOffset) {
    this.producer = producer;
    this.cursors = cursors;
    this.topics = topics;
    this.topicIds = topicIds;
    this.commitLock = commitLock;
    this.partitionCount = partitionCount;
    this.cursorOffset = cursorOffset;
  }

  /** {@code events} are all those of {@code page} that belong to their partitions. */
  void commitEvents(
      CursorRecord cursor,
      List<ProducerRecord<byte[], byte[]>> events,
      @Nullable PageReference page)
      throws InterruptedException {
    beginTransaction(cursor);
    commitTransaction(
        cursor, EventOffsets.of(topicIds.eventTopicId(), producer.writeRecords(events), page));
  }

  /** Commits {@code offsets} without writing to the event topic. */
  void commitOffsets(CursorRecord cursor, EventOffsets offsets) throws InterruptedException {
    beginTransaction(cursor);
    commitTransaction(cursor, offsets);
  }

  private void beginTransaction(CursorRecord cursor) throws InterruptedException {
    producer.beginTransaction();
    cursorOffset =
        producer.writeRecord(
            cursors.createCursorRecord(
                cursor, cursorOffset, partitionCount, producer.getProducerId()));
  }

  private void commitTransaction(CursorRecord cursor, EventOffsets offsets)
      throws InterruptedException {
    // A producer follows the name to a new topic, which has other offsets and unchecked settings.
    Topics.Ids currentIds = topics.fetchIds();
    if (!currentIds.equals(topicIds)) {
      throw new KafkaException(
          "a topic was deleted and created again: " + topicIds + " changed to " + currentIds);
    }
    producer.writeRecord(cursors.createOffsetsRecord(offsets));
    commitLock.lockInterruptibly();
    try {
      commitAndRecordMarkers(cursor, offsets);
    } finally {
      commitLock.unlock();
    }
  }

  private void commitAndRecordMarkers(CursorRecord cursor, EventOffsets offsets)
      throws InterruptedException {
    Set<TopicPartition> unmarkedPartitions = producer.commitTransaction();
    if (unmarkedPartitions.contains(cursors.getPartition())) {
      cursors.writeConfirmation(cursorOffset, cursor, partitionCount, offsets);
    }
    if (!offsets.current().isEmpty()) {
      cursors.writeMarkerCheck(
          cursorOffset,
          unmarkedPartitions.stream()
              .filter(partition -> !partition.equals(cursors.getPartition()))
              .map(TopicPartition::partition)
              .toList());
    }
    SessionProducer.requireMarkers(unmarkedPartitions);
  }
}
