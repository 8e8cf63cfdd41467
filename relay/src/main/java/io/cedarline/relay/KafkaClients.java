package io.cedarline.relay;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates Kafka clients from a user's properties and those on which the guarantees depend. */
final class KafkaClients {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MIN_BUFFER_BYTES = 64 << 20;
  private static final int DEFAULT_MAX_BLOCK_MILLIS = 60_000;
  private static final int DEFAULT_DELIVERY_TIMEOUT_MILLIS = 120_000;

  private static final Map<String, String> PRODUCER_PROPERTIES =
      Map.of("acks", "all", "enable.idempotence", "true", "partitioner.ignore.keys", "false");

  private static final Map<String, String> CONSUMER_PROPERTIES =
      Map.of("enable.auto.commit", "false", "allow.auto.create.topics", "false");

  private static final Set<String> DERIVED_PROPERTIES =
      Set.of(
          "isolation.level",
          "transactional.id",
          "max.request.size",
          "key.serializer",
          "value.serializer");

  /** These name classes that can choose a record's partition. */
  private static final Set<String> PARTITIONING_PROPERTIES =
      Set.of("partitioner.class", "interceptor.classes");

  private KafkaClients() {}

  static void checkProperties(Map<String, String> properties) {
    for (String name : properties.keySet()) {
      if (PARTITIONING_PROPERTIES.contains(name)) {
        throw new IllegalArgumentException(
            "Kafka property [%s] is not supported, because it can spread the events of one document over several partitions"
                .formatted(name));
      }
      if (PRODUCER_PROPERTIES.containsKey(name)
          || CONSUMER_PROPERTIES.containsKey(name)
          || DERIVED_PROPERTIES.contains(name)) {
        throw new IllegalArgumentException(
            "Kafka property [" + name + "] is set by the relay, and cannot be overridden");
      }
    }
  }

  static Optional<Duration> findTransactionTimeout(RelayConfig config) {
    String millis = config.kafkaProperties().get("transaction.timeout.ms");
    try {
      return Optional.ofNullable(millis)
          .map(text -> Duration.ofMillis(Integer.parseInt(text.strip())));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "Kafka property [transaction.timeout.ms] must be an integer, but is [" + millis + "]", e);
    }
  }

  static Admin createAdmin(RelayConfig config) {
    return Admin.create(new HashMap<String, Object>(config.kafkaProperties()));
  }

  static Consumer<byte[], byte[]> createConsumer(
      RelayConfig config, IsolationLevel isolationLevel) {
    // A deposed leader reports no error, so only new metadata ends the fetches from it.
    Map<String, Object> properties =
        new HashMap<>(Map.of("fetch.max.wait.ms", 50, "metadata.max.age.ms", 5000));
    properties.putAll(config.kafkaProperties());
    properties.putAll(CONSUMER_PROPERTIES);
    properties.put("isolation.level", isolationLevel.toString());
    // A reset would skip or repeat records.
    properties.put("auto.offset.reset", "none");
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static Producer<byte[], byte[]> createNonTransactionalProducer(RelayConfig config) {
    Map<String, Object> properties = new HashMap<>(config.kafkaProperties());
    properties.putAll(PRODUCER_PROPERTIES);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static Producer<byte[], byte[]> createProducer(
      RelayConfig config, String consumerName, int maxMessageBytes, Duration transactionTimeout) {
    Map<String, Object> properties = new HashMap<>();
    int timeoutMillis = Math.toIntExact(transactionTimeout.toMillis());
    properties.put("transaction.timeout.ms", timeoutMillis);
    // Kafka's defaults for these would end a longer transaction before its own timeout.
    properties.put("max.block.ms", Math.max(timeoutMillis, DEFAULT_MAX_BLOCK_MILLIS));
    if (timeoutMillis > DEFAULT_DELIVERY_TIMEOUT_MILLIS) {
      properties.put("delivery.timeout.ms", timeoutMillis);
    }
    properties.put("batch.size", Math.min(MAX_BATCH_BYTES, maxMessageBytes / 2));
    properties.put("buffer.memory", Math.max(MIN_BUFFER_BYTES, 2L * maxMessageBytes));
    properties.putAll(config.kafkaProperties());
    properties.putAll(PRODUCER_PROPERTIES);
    properties.put("transactional.id", config.formatTransactionalId(consumerName));
    // The cursor topic has the default limit of 1 MiB.
    properties.put("max.request.size", Math.max(maxMessageBytes, 1 << 20));
    return new KafkaProducer<>(
        properties, SessionProducer::serializeKey, new ByteArraySerializer());
  }
}
