package io.cedarline.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.jspecify.annotations.Nullable;

/**
 * Runs each transaction of a session in a producer epoch of its own, so that a delayed request of
 * one cannot commit a part of the next. The relay's thread owns it.
 */
final class SessionProducer {
  private final Producer<byte[], byte[]> producer;
  private final ProducerRecord<byte[], byte[]> recordWithoutKey;

  /** The key serializer of {@code producer} must be {@link #serializeKey}. */
  SessionProducer(Producer<byte[], byte[]> producer, RelayConfig config) {
    this.producer = producer;
    recordWithoutKey = new ProducerRecord<>(config.getCursorTopic(), new byte[0]);
  }

  static byte[] serializeKey(String topic, byte @Nullable [] key) {
    if (key == null) {
      throw new InvalidRecordException("a record for topic [" + topic + "] has no key");
    }
    return key;
  }

  void beginTransaction() {
    producer.beginTransaction();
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
      results.add(Topics.await(future));
    }
    return results;
  }

  void commitTransaction() {
    producer.commitTransaction();
    incrementEpoch();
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
