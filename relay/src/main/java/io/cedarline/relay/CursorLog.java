package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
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
 * CONSUMER/offsets}. A record under {@code CONSUMER/committed} confirms a cursor that lacks its
 * commit marker, and has a copy of both records. One under {@code CONSUMER/markers} follows the
 * commit of events, and lists the event partitions whose marker is not confirmed, as 32-bit
 * integers. The relay's thread owns an instance.
 */
final class CursorLog {
  static final long NO_OFFSET = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(CursorLog.class);
  private static final String PREVIOUS_OFFSET_HEADER = "previous_offset";

  private static final String PARTITION_COUNT_HEADER = "partition_count";
  private static final String PRODUCER_ID_HEADER = "producer_id";
  private static final String CURSOR_HEADER = "cursor";
  private static final String MARKER_CHECK_HEADER = "records_marker_check";

  /** The records of one transaction. A released relay wrote only the first, without a header. */
  record Entry(
      ConsumerRecord<byte[], byte[]> cursor, @Nullable ConsumerRecord<byte[], byte[]> offsets) {
    /** Returns the offset of the committed cursor from which this transaction continued. */
    long getPreviousOffset() {
      return readPreviousOffset(cursor);
    }

    /** Returns whether the transaction ended before its last record. */
    boolean isIncomplete() {
      return offsets == null && cursor.headers().lastHeader(PREVIOUS_OFFSET_HEADER) != null;
    }

    /**
     * Returns the number of partitions over which keys were distributed, or 0 if it is not
     * recorded.
     */
    int getPartitionCount() {
      Header header = cursor.headers().lastHeader(PARTITION_COUNT_HEADER);
      return header == null ? 0 : ByteBuffer.wrap(header.value()).getInt();
    }

    /** The result is empty for a relay before 0.4.0, and for a confirmation's copy. */
    Optional<Long> findProducerId() {
      return Optional.ofNullable(cursor.headers().lastHeader(PRODUCER_ID_HEADER))
          .map(header -> ByteBuffer.wrap(header.value()).getLong());
    }

    /** Returns false for a relay up to 0.4.0, which wrote no {@code CONSUMER/markers}. */
    boolean recordsMarkerCheck() {
      return cursor.headers().lastHeader(MARKER_CHECK_HEADER) != null;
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
      return belongsToDeletedTopic(topicId) ? EventOffsets.NONE : decodeStoredOffsets();
    }

    boolean belongsToDeletedTopic(String currentTopicId) throws RelayException {
      String storedId = decodeStoredOffsets().topicId();
      return !storedId.isEmpty() && !storedId.equals(currentTopicId);
    }

    private EventOffsets decodeStoredOffsets() throws RelayException {
      if (offsets == null || offsets.value() == null) {
        return EventOffsets.NONE;
      }
      try {
        return EventOffsets.decode(offsets.value());
      } catch (IOException e) {
        throw createDecodingError(offsets, "a list of offsets", e);
      }
    }
  }

  /**
   * The entries that the partition regards as aborted, after the last one that it does not.
   *
   * @param committedOffset of the latest cursor that a later record proves to be committed
   */
  record Tail(List<Entry> entries, long committedOffset) {}

  private final RelayConfig config;
  private final TopicPartition partition;
  private final byte[] cursorKey;
  private final byte[] sessionKey;
  private final byte[] offsetsKey;
  private final byte[] confirmationKey;
  private final byte[] markerCheckKey;

  /** For the records outside transactions; null before a session's first. */
  private @Nullable Producer<byte[], byte[]> producer;

  CursorLog(RelayConfig config, String consumerName) {
    this.config = config;
    partition = new TopicPartition(config.getCursorTopic(), 0);
    cursorKey = consumerName.getBytes(UTF_8);
    sessionKey = (consumerName + "/session").getBytes(UTF_8);
    offsetsKey = (consumerName + "/offsets").getBytes(UTF_8);
    confirmationKey = (consumerName + "/committed").getBytes(UTF_8);
    markerCheckKey = (consumerName + "/markers").getBytes(UTF_8);
  }

  TopicPartition getPartition() {
    return partition;
  }

  ProducerRecord<byte[], byte[]> createSessionRecord(CursorRecord owner) {
    return createRecord(sessionKey, owner.encode());
  }

  ProducerRecord<byte[], byte[]> createCursorRecord(
      CursorRecord cursor, long previousOffset, int partitionCount, long producerId) {
    ProducerRecord<byte[], byte[]> record = createRecord(cursorKey, cursor.encode());
    addHeaders(record, previousOffset, partitionCount);
    record.headers().add(PRODUCER_ID_HEADER, encodeLong(producerId));
    return record;
  }

  ProducerRecord<byte[], byte[]> createOffsetsRecord(EventOffsets offsets) {
    return createRecord(offsetsKey, offsets.encode());
  }

  /**
   * Records the commit of a cursor outside any transaction, so that no abort can hide it. It copies
   * {@code cursor} and {@code offsets}, because compaction removes aborted records.
   */
  void writeConfirmation(
      long cursorOffset, CursorRecord cursor, int partitionCount, EventOffsets offsets)
      throws InterruptedException {
    ProducerRecord<byte[], byte[]> record = createRecord(confirmationKey, offsets.encode());
    addHeaders(record, cursorOffset, partitionCount);
    record.headers().add(CURSOR_HEADER, cursor.encode());
    writeRecord(record);
  }

  /**
   * Records the markers of the commit at {@code cursorOffset}, because expired events show none.
   */
  void writeMarkerCheck(long cursorOffset, List<Integer> unmarkedPartitions)
      throws InterruptedException {
    ByteBuffer value = ByteBuffer.allocate(Integer.BYTES * unmarkedPartitions.size());
    unmarkedPartitions.forEach(value::putInt);
    ProducerRecord<byte[], byte[]> record = createRecord(markerCheckKey, value.array());
    record.headers().add(PREVIOUS_OFFSET_HEADER, encodeLong(cursorOffset));
    writeRecord(record);
  }

  /**
   * Returns the unmarked partitions of {@link #writeMarkerCheck}, if it has run for that cursor.
   */
  Optional<Set<Integer>> readMarkerCheck(long cursorOffset, long endOffset) {
    List<byte[]> values = new ArrayList<>();
    try (PartitionReader reader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED)) {
      reader.readRange(
          partition,
          cursorOffset,
          endOffset,
          record -> {
            if (Arrays.equals(record.key(), markerCheckKey)
                && readPreviousOffset(record) == cursorOffset) {
              values.add(record.value());
            }
          });
    }
    return values.stream()
        .findFirst()
        .map(value -> ByteBuffer.wrap(value).asIntBuffer())
        .map(
            partitions ->
                IntStream.range(0, partitions.limit())
                    .mapToObj(partitions::get)
                    .collect(Collectors.toSet()));
  }

  private void writeRecord(ProducerRecord<byte[], byte[]> record) throws InterruptedException {
    if (producer == null) {
      producer = KafkaClients.createNonTransactionalProducer(config);
    }
    Future<RecordMetadata> result = producer.send(record);
    producer.flush();
    Topics.await(result);
  }

  /** Call it at the end of each session. */
  void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  /**
   * Returns whether the operator has chosen to write the expired events of {@code entry} again.
   * Throws if there is no choice for that page.
   */
  boolean isReplayChosen(Entry entry, String problem) throws RelayException {
    long offset = entry.cursor().offset();
    RelayConfig.PageDecision decision = config.pageDecision();
    if (decision == null || decision.cursorOffset() != offset) {
      throw new RelayException(
          ("%s, and its events have expired, so nothing shows whether readers received them. If"
                  + " they did, pass --skip-page %d. Otherwise pass --replay-page %d, which writes"
                  + " them again from the feed, with the same [event_id]")
              .formatted(problem, offset, offset));
    }
    return decision.isReplay();
  }

  private Entry decodeConfirmation(ConsumerRecord<byte[], byte[]> confirmation) {
    ConsumerRecord<byte[], byte[]> cursor =
        new ConsumerRecord<>(
            partition.topic(),
            partition.partition(),
            readPreviousOffset(confirmation),
            cursorKey,
            confirmation.headers().lastHeader(CURSOR_HEADER).value());
    cursor.headers().add(confirmation.headers().lastHeader(PARTITION_COUNT_HEADER));
    confirmation.headers().headers(MARKER_CHECK_HEADER).forEach(cursor.headers()::add);
    return new Entry(cursor, confirmation);
  }

  private static void addHeaders(
      ProducerRecord<?, ?> record, long previousOffset, int partitionCount) {
    record
        .headers()
        .add(MARKER_CHECK_HEADER, new byte[0])
        .add(PREVIOUS_OFFSET_HEADER, encodeLong(previousOffset))
        .add(
            PARTITION_COUNT_HEADER,
            ByteBuffer.allocate(Integer.BYTES).putInt(partitionCount).array());
  }

  private static byte[] encodeLong(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  private static long readPreviousOffset(ConsumerRecord<?, ?> record) {
    Header header = record.headers().lastHeader(PREVIOUS_OFFSET_HEADER);
    return header == null ? NO_OFFSET : ByteBuffer.wrap(header.value()).getLong();
  }

  RelayException createLossError(EventOffsets.Range range, String problem) {
    return createLossError(
        "the committed events at offsets %d to %d of partition [%s-%d] %s"
            .formatted(range.start(), range.end() - 1, config.topic(), range.partition(), problem));
  }

  RelayException createLossError(String problem) {
    return new RelayException(
        ("%s. To continue although events may be missing or repeated, write a null value for the"
                + " key [%s] to topic [%s]")
            .formatted(problem, new String(offsetsKey, UTF_8), partition.topic()));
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

  /** Reads the records between both offsets, whatever their outcome. */
  Tail readTail(long latestOffset, long endOffset) throws RelayException {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    try (PartitionReader reader = new PartitionReader(config, IsolationLevel.READ_UNCOMMITTED)) {
      reader.readRange(
          partition,
          latestOffset + 1,
          endOffset,
          record -> {
            if (Stream.of(cursorKey, offsetsKey, confirmationKey)
                .anyMatch(key -> Arrays.equals(key, record.key()))) {
              records.add(record);
            }
          });
    }
    List<Entry> entries = new ArrayList<>();
    long committedOffset = latestOffset;
    boolean isCursorMissing = false;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      long previousOffset = readPreviousOffset(record);
      if (previousOffset > committedOffset) {
        committedOffset = previousOffset;
        isCursorMissing =
            entries.stream().noneMatch(entry -> entry.cursor().offset() == previousOffset);
      }
      if (Arrays.equals(record.key(), offsetsKey) && record.value() == null) {
        // An operator has accepted a loss.
        entries.replaceAll(entry -> new Entry(entry.cursor(), record));
        isCursorMissing = false;
      } else {
        addRecord(entries, record);
      }
    }
    if (isCursorMissing) {
      entries.addFirst(recoverCompactedEntry(records, committedOffset));
    }
    return new Tail(entries, committedOffset);
  }

  private Entry recoverCompactedEntry(
      List<ConsumerRecord<byte[], byte[]>> records, long cursorOffset) throws RelayException {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      // The confirmation of a relay before 0.4.0 has no copy.
      if (record.headers().lastHeader(CURSOR_HEADER) != null
          && readPreviousOffset(record) == cursorOffset) {
        return decodeConfirmation(record);
      }
    }
    throw createLossError(
        "Kafka discarded the committed cursor at offset %d of partition [%s]"
            .formatted(cursorOffset, partition));
  }

  boolean isSessionRecord(ConsumerRecord<byte[], byte[]> record) {
    return Arrays.equals(record.key(), sessionKey);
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
