package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One consumer's records in the cursor topic, which the relays into one topic share. A session
 * begins with a record under the key {@code CONSUMER/session}. Each later transaction has a {@link
 * CursorRecord} under {@code CONSUMER}, and then {@link EventOffsets} under {@code
 * CONSUMER/offsets}.
 */
final class CursorLog {
  static final long NO_OFFSET = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(CursorLog.class);
  private static final String PREVIOUS_OFFSET_HEADER = "previous_offset";

  private static final String PARTITION_COUNT_HEADER = "partition_count";

  /** The records of one transaction. A released relay wrote only the first, without a header. */
  record Entry(
      ConsumerRecord<byte[], byte[]> cursor, @Nullable ConsumerRecord<byte[], byte[]> offsets) {
    /** Returns the offset of the committed cursor from which this transaction continued. */
    long getPreviousOffset() {
      Header header = cursor.headers().lastHeader(PREVIOUS_OFFSET_HEADER);
      return header == null ? NO_OFFSET : ByteBuffer.wrap(header.value()).getLong();
    }

    /**
     * Returns the number of partitions over which keys were distributed, or 0 if it is not
     * recorded.
     */
    int getPartitionCount() {
      Header header = cursor.headers().lastHeader(PARTITION_COUNT_HEADER);
      return header == null ? 0 : ByteBuffer.wrap(header.value()).getInt();
    }

    /** Returns null for a tombstone. */
    @Nullable CursorRecord decodeCursor() throws RelayException {
      try {
        return cursor.value() == null ? null : CursorRecord.decode(cursor.value());
      } catch (IOException e) {
        throw createDecodingError(cursor, "a cursor", e);
      }
    }

    /** Returns no offsets if they belong to a deleted topic. */
    EventOffsets decodeOffsets(String topicId) throws RelayException {
      if (offsets == null || offsets.value() == null) {
        return EventOffsets.NONE;
      }
      try {
        EventOffsets decoded = EventOffsets.decode(offsets.value());
        return topicId.equals(decoded.topicId()) ? decoded : EventOffsets.NONE;
      } catch (IOException e) {
        throw createDecodingError(offsets, "a list of offsets", e);
      }
    }
  }

  private final RelayConfig config;
  private final TopicPartition partition;
  private final byte[] cursorKey;
  private final byte[] sessionKey;
  private final byte[] offsetsKey;

  CursorLog(RelayConfig config, String consumerName) {
    this.config = config;
    partition = new TopicPartition(config.getCursorTopic(), 0);
    cursorKey = consumerName.getBytes(UTF_8);
    sessionKey = (consumerName + "/session").getBytes(UTF_8);
    offsetsKey = (consumerName + "/offsets").getBytes(UTF_8);
  }

  ProducerRecord<byte[], byte[]> createSessionRecord(CursorRecord owner) {
    return createRecord(sessionKey, owner.encode());
  }

  ProducerRecord<byte[], byte[]> createCursorRecord(
      CursorRecord cursor, long previousOffset, int partitionCount) {
    ProducerRecord<byte[], byte[]> record = createRecord(cursorKey, cursor.encode());
    byte[] offset = ByteBuffer.allocate(Long.BYTES).putLong(previousOffset).array();
    record.headers().add(PREVIOUS_OFFSET_HEADER, offset);
    record
        .headers()
        .add(
            PARTITION_COUNT_HEADER,
            ByteBuffer.allocate(Integer.BYTES).putInt(partitionCount).array());
    return record;
  }

  ProducerRecord<byte[], byte[]> createOffsetsRecord(EventOffsets offsets) {
    return createRecord(offsetsKey, offsets.encode());
  }

  private ProducerRecord<byte[], byte[]> createRecord(byte[] key, byte[] value) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, value);
  }

  /**
   * Returns the last committed entry before this session's own record. An end offset from a broker
   * would not do, because a deposed leader reports an old one. Another relay's open transaction
   * hides all later records, so this waits for it.
   */
  @Nullable Entry readLatest(long sessionOffset) {
    List<Entry> entries = new ArrayList<>();
    try (PartitionReader reader = new PartitionReader(config, IsolationLevel.READ_COMMITTED)) {
      if (reader.fetchEndOffset(partition) < sessionOffset) {
        LOGGER.info("waiting for another producer's transaction, or the leader of [{}]", partition);
      }
      reader.readRange(
          partition,
          0,
          sessionOffset,
          record -> {
            addRecord(entries, record);
            if (entries.size() > 1) {
              entries.removeFirst();
            }
          });
    }
    return entries.isEmpty() ? null : entries.getLast();
  }

  /** Returns the entries after {@code latest}, all of which the partition regards as aborted. */
  List<Entry> readAborted(@Nullable Entry latest, long sessionOffset) {
    List<Entry> entries = new ArrayList<>();
    try (PartitionReader reader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED)) {
      long startOffset = latest == null ? 0 : latest.cursor().offset() + 1;
      reader.readRange(partition, startOffset, sessionOffset, record -> addRecord(entries, record));
    }
    return entries;
  }

  private void addRecord(List<Entry> entries, ConsumerRecord<byte[], byte[]> record) {
    if (Arrays.equals(record.key(), cursorKey)) {
      entries.add(new Entry(record, null));
    } else if (Arrays.equals(record.key(), offsetsKey) && !entries.isEmpty()) {
      entries.add(new Entry(entries.removeLast().cursor(), record));
    }
  }

  /**
   * Returns whether another relay has taken over since {@code owner} wrote its session record. It
   * does not wait for open transactions.
   */
  boolean hasNewerOwner(CursorRecord owner, long sessionOffset) throws RelayException {
    List<Entry> latest = new ArrayList<>();
    try (PartitionReader reader = new PartitionReader(config, IsolationLevel.READ_COMMITTED)) {
      reader.readRange(
          partition,
          sessionOffset,
          reader.fetchEndOffset(partition),
          record -> {
            if (Arrays.equals(record.key(), cursorKey) || Arrays.equals(record.key(), sessionKey)) {
              latest.clear();
              latest.add(new Entry(record, null));
            }
          });
    }
    CursorRecord writer = latest.isEmpty() ? null : latest.getLast().decodeCursor();
    // A relay for another consumer UUID may yet refuse the cursor, and exit.
    return writer != null
        && !writer.relayId().equals(owner.relayId())
        && (writer.consumerUuid().equals(owner.consumerUuid())
            || Arrays.equals(latest.getLast().cursor().key(), cursorKey));
  }

  private static RelayException createDecodingError(
      ConsumerRecord<?, ?> record, String expected, IOException cause) {
    return new RelayException(
        "the record at offset %d of topic [%s] is not %s: %s"
            .formatted(record.offset(), record.topic(), expected, cause.getMessage()),
        cause);
  }
}
