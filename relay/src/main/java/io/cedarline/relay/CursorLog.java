package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One consumer's records in the cursor topic, which the relays into one topic share. */
final class CursorLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(CursorLog.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  private final RelayConfig config;
  private final Topics topics;
  private final TopicPartition partition;
  private final byte[] key;

  CursorLog(RelayConfig config, Topics topics, String consumerName) {
    this.config = config;
    this.topics = topics;
    partition = new TopicPartition(config.getCursorTopic(), 0);
    key = consumerName.getBytes(UTF_8);
  }

  ProducerRecord<byte[], byte[]> createRecord(CursorRecord cursor) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, cursor.encode());
  }

  /**
   * Returns the last committed record. Another relay's open transaction hides all later records
   * from a {@code read_committed} consumer, so this waits until it has read up to the high
   * watermark.
   */
  @Nullable CursorRecord readLatest() throws RelayException, InterruptedException {
    long highWatermark = topics.fetchHighWatermarks(List.of(partition)).getFirst();
    try (Consumer<byte[], byte[]> reader = KafkaClients.createConsumer(config)) {
      if (fetchStableOffset(reader) < highWatermark) {
        LOGGER.info("waiting for another producer's transaction in [{}]", partition);
      }
      return readUpTo(reader, highWatermark);
    }
  }

  /** Returns the last record before any open transaction, without waiting for those. */
  @Nullable CursorRecord readLatestStable() throws RelayException {
    try (Consumer<byte[], byte[]> reader = KafkaClients.createConsumer(config)) {
      return readUpTo(reader, fetchStableOffset(reader));
    }
  }

  private long fetchStableOffset(Consumer<byte[], byte[]> reader) {
    return reader.endOffsets(List.of(partition)).values().iterator().next();
  }

  private @Nullable CursorRecord readUpTo(Consumer<byte[], byte[]> reader, long endOffset)
      throws RelayException {
    reader.assign(List.of(partition));
    reader.seekToBeginning(List.of(partition));
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    byte[] value = null;
    while (reader.position(partition) < endOffset) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("cannot read [" + partition + "] up to offset " + endOffset);
      }
      for (ConsumerRecord<byte[], byte[]> record : reader.poll(POLL_TIMEOUT)) {
        if (Arrays.equals(record.key(), key)) {
          value = record.value();
        }
      }
    }
    try {
      return value == null ? null : CursorRecord.decode(value);
    } catch (IOException e) {
      throw new RelayException(
          "the last record in [" + partition + "] is not a cursor: " + e.getMessage(), e);
    }
  }
}
