package io.cedarline.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.relay.EventOffsets.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Runs each transaction of a session in a producer epoch of its own, so that a delayed request of
 * one cannot commit a part of the next, and checks the markers around each commit. The relay's
 * thread owns it.
 */
final class SessionProducer {
  private static final byte[] PROBE_KEY = "cedarline-relay/probe".getBytes(UTF_8);

  private final Producer<byte[], byte[]> producer;
  private final ProducerRecord<byte[], byte[]> recordWithoutKey;
  private final OpenTransactions transactions;
  private final Set<TopicPartition> committedPartitions = new HashSet<>();

  /** From the first to the last record of the current transaction. */
  private final Map<TopicPartition, Range> writtenRanges = new HashMap<>();

  /** Kafka assigns a new one when the producer epoch overflows. */
  private long producerId;

  /** {@code producer} must be initialized, and its key serializer must be {@link #serializeKey}. */
  SessionProducer(
      Producer<byte[], byte[]> producer, RelayConfig config, OpenTransactions transactions)
      throws InterruptedException {
    this.transactions = transactions;
    this.producer = producer;
    recordWithoutKey = new ProducerRecord<>(config.getCursorTopic(), new byte[0]);
    producerId = transactions.fetchProducerId();
  }

  long getProducerId() {
    return producerId;
  }

  static byte[] serializeKey(String topic, byte @Nullable [] key) {
    if (key == null) {
      throw new InvalidRecordException("a record for topic [" + topic + "] has no key");
    }
    return key;
  }

  void beginTransaction() {
    writtenRanges.clear();
    producer.beginTransaction();
  }

  /** Returns the record's offset. */
  long writeRecord(ProducerRecord<byte[], byte[]> record) throws InterruptedException {
    return writeRecords(List.of(record)).getFirst().offset();
  }

  /** Returns once all in-sync replicas have the records, which a deposed leader cannot achieve. */
  List<RecordMetadata> writeRecords(List<ProducerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    List<Future<RecordMetadata>> futures = new ArrayList<>(records.size());
    for (ProducerRecord<byte[], byte[]> record : records) {
      futures.add(producer.send(record));
      // In an outage, each further send could block for max.block.ms.
      if (futures.getLast().isDone()) {
        Topics.await(futures.getLast());
      }
    }
    producer.flush();
    List<RecordMetadata> results = new ArrayList<>(futures.size());
    for (Future<RecordMetadata> future : futures) {
      RecordMetadata result = Topics.await(future);
      results.add(result);
      writtenRanges.merge(
          new TopicPartition(result.topic(), result.partition()),
          new Range(result.partition(), result.offset(), result.offset() + 1),
          (first, last) -> new Range(first.partition(), first.start(), last.end()));
    }
    return results;
  }

  /** Returns the partitions that might lack the commit marker. */
  Set<TopicPartition> commitTransaction() throws InterruptedException {
    if (!committedPartitions.containsAll(writtenRanges.keySet())) {
      Set<TopicPartition> partitions = transactions.findEarlierTransactions(writtenRanges);
      if (!partitions.isEmpty()) {
        producer.abortTransaction();
        throw new KafkaException(
            "the brokers do not confirm that earlier transactions have ended in " + partitions);
      }
    }
    producer.commitTransaction();
    incrementEpoch();
    committedPartitions.addAll(writtenRanges.keySet());
    TransactionDescription current = transactions.awaitCommitCompletion();
    producerId = current.producerId();
    return transactions.findMissingMarkers(writtenRanges, current);
  }

  static void requireMarkers(Set<TopicPartition> unmarkedPartitions) {
    if (!unmarkedPartitions.isEmpty()) {
      throw new KafkaException(
          "the brokers do not confirm the commit marker in " + unmarkedPartitions);
    }
  }

  /**
   * Writes a record to each of {@code partitions} and aborts it, together with any open transaction
   * of this producer there.
   */
  List<RecordMetadata> abortProbeRecords(List<TopicPartition> partitions)
      throws InterruptedException {
    beginTransaction();
    List<RecordMetadata> probes =
        writeRecords(
            partitions.stream()
                .map(
                    each ->
                        new ProducerRecord<byte[], byte[]>(
                            each.topic(), each.partition(), PROBE_KEY, null))
                .toList());
    producer.abortTransaction();
    incrementEpoch();
    return probes;
  }

  static boolean isProbe(ConsumerRecord<byte[], byte[]> record) {
    return Arrays.equals(record.key(), PROBE_KEY) && record.value() == null;
  }

  /**
   * Below {@code transaction.version} 2 a commit keeps the epoch. A new producer would increment
   * it, but would also fence a newer relay. The client's only conditional increment (KIP-360) is
   * part of the abort after a failed send, so this makes a send fail in the serializer. From
   * version 2 on, that causes no request.
   */
  private void incrementEpoch() {
    producer.beginTransaction();
    var _ = producer.send(recordWithoutKey);
    producer.abortTransaction();
  }
}
