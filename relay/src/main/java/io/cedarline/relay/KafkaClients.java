package io.cedarline.relay;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Creates Kafka clients from a user's properties and those on which the guarantees depend. */
final class KafkaClients {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final long MIN_BUFFER_BYTES = 64 << 20;

  private static final Map<String, String> PRODUCER_PROPERTIES =
      Map.of("acks", "all", "enable.idempotence", "true", "partitioner.ignore.keys", "false");

  private static final Map<String, String> CONSUMER_PROPERTIES =
      Map.of(
          "isolation.level", "read_committed",
          "enable.auto.commit", "false",
          "allow.auto.create.topics", "false");

  private static final Set<String> DERIVED_PROPERTIES =
      Set.of("transactional.id", "max.request.size", "key.serializer", "value.serializer");

  private KafkaClients() {}

  static void checkProperties(Map<String, String> properties) {
    for (String name : properties.keySet()) {
      if (PRODUCER_PROPERTIES.containsKey(name)
          || CONSUMER_PROPERTIES.containsKey(name)
          || DERIVED_PROPERTIES.contains(name)) {
        throw new IllegalArgumentException(
            "Kafka property [" + name + "] is set by the relay, and cannot be overridden");
      }
    }
  }

  static Admin createAdmin(RelayConfig config) {
    return Admin.create(new HashMap<String, Object>(config.kafkaProperties()));
  }

  static Consumer<byte[], byte[]> createConsumer(RelayConfig config) {
    Map<String, Object> properties = new HashMap<>(Map.of("fetch.max.wait.ms", 50));
    properties.putAll(config.kafkaProperties());
    properties.putAll(CONSUMER_PROPERTIES);
    return new KafkaConsumer<>(
        properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static Producer<byte[], byte[]> createProducer(
      RelayConfig config, String consumerName, int maxMessageBytes) {
    Map<String, Object> properties = new HashMap<>();
    // The open transaction of a killed relay blocks readers for this long, unless it restarts.
    properties.put("transaction.timeout.ms", 20_000);
    properties.put("batch.size", Math.min(MAX_BATCH_BYTES, maxMessageBytes / 2));
    properties.put("buffer.memory", Math.max(MIN_BUFFER_BYTES, 2L * maxMessageBytes));
    properties.putAll(config.kafkaProperties());
    properties.putAll(PRODUCER_PROPERTIES);
    // Neither name can contain the separator. The cursor topic has the default limit of 1 MiB.
    properties.put("transactional.id", "cedarline-relay/" + config.topic() + "/" + consumerName);
    properties.put("max.request.size", Math.max(maxMessageBytes, 1 << 20));
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
