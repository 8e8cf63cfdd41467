package io.cedarline.relay;

import java.time.Duration;
import java.util.List;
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

  /** Waits until all records before {@code endOffset} are readable. Deleted ones are skipped. */
  void readRange(TopicPartition partition, long startOffset, long endOffset, Listener listener) {
    consumer.assign(List.of(partition));
    long logStartOffset = consumer.beginningOffsets(List.of(partition)).values().iterator().next();
    consumer.seek(partition, Math.max(startOffset, logStartOffset));
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    while (consumer.position(partition) < endOffset) {
      long position = consumer.position(partition);
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new TimeoutException("cannot read [" + partition + "] up to offset " + endOffset);
      }
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        if (record.offset() < endOffset) {
          listener.acceptRecord(record);
        }
      }
      if (consumer.position(partition) > position) {
        deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
      }
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
