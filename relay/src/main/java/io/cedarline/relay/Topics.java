package io.cedarline.relay;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Creates and inspects a relay's two topics. */
final class Topics {
  /** An event has up to two documents of 4 MiB each. */
  private static final int CREATED_MAX_MESSAGE_BYTES = 9 << 20;

  /** Compaction skips the active segment, which every start of a relay reads. */
  private static final int CURSOR_SEGMENT_BYTES = 16 << 20;

  private final Admin admin;
  private final RelayConfig config;

  Topics(Admin admin, RelayConfig config) {
    this.admin = admin;
    this.config = config;
  }

  /** Creates the topics that are missing, and checks that the cursor cannot expire. */
  void prepareTopics() throws RelayException, InterruptedException {
    if (!exists(config.topic())) {
      Integer partitionCount = config.partitionCount();
      if (partitionCount == null) {
        throw new RelayException(
            "topic [" + config.topic() + "] does not exist; create it, or pass --partitions");
      }
      createTopic(
          config.topic(),
          partitionCount,
          Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, "" + CREATED_MAX_MESSAGE_BYTES));
    }
    String cursorTopic = config.getCursorTopic();
    if (!exists(cursorTopic)) {
      createTopic(
          cursorTopic,
          1,
          Map.of(
              TopicConfig.CLEANUP_POLICY_CONFIG,
              TopicConfig.CLEANUP_POLICY_COMPACT,
              TopicConfig.SEGMENT_BYTES_CONFIG,
              "" + CURSOR_SEGMENT_BYTES));
    }
    String policy = fetchSetting(cursorTopic, TopicConfig.CLEANUP_POLICY_CONFIG);
    if (!policy.equals(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new RelayException(
          "[cleanup.policy] of topic [%s] is [%s], so the cursor could expire; set it to [compact]"
              .formatted(cursorTopic, policy));
    }
  }

  int fetchMaxMessageBytes() throws InterruptedException {
    return Integer.parseInt(fetchSetting(config.topic(), TopicConfig.MAX_MESSAGE_BYTES_CONFIG));
  }

  /** Returns whether the event topic has ever been written. */
  boolean hasRecords() throws InterruptedException {
    String topic = config.topic();
    List<TopicPartition> partitions =
        await(admin.describeTopics(List.of(topic)).allTopicNames()).values().stream()
            .flatMap(description -> description.partitions().stream())
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .toList();
    return fetchHighWatermarks(partitions).stream().anyMatch(offset -> offset > 0);
  }

  /**
   * Unlike the end offsets that a {@code read_committed} consumer sees, these pass open
   * transactions.
   */
  List<Long> fetchHighWatermarks(List<TopicPartition> partitions) throws InterruptedException {
    Map<TopicPartition, OffsetSpec> request =
        partitions.stream()
            .collect(Collectors.toMap(Function.identity(), _ -> OffsetSpec.latest()));
    return await(admin.listOffsets(request).all()).values().stream()
        .map(result -> result.offset())
        .toList();
  }

  private boolean exists(String topic) throws InterruptedException {
    try {
      await(admin.describeTopics(List.of(topic)).allTopicNames());
      return true;
    } catch (UnknownTopicOrPartitionException _) {
      return false;
    }
  }

  private void createTopic(String name, int partitionCount, Map<String, String> settings)
      throws InterruptedException {
    NewTopic topic = new NewTopic(name, Optional.of(partitionCount), Optional.empty());
    await(admin.createTopics(List.of(topic.configs(settings))).all());
  }

  private String fetchSetting(String topic, String name) throws InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Map<ConfigResource, Config> settings = await(admin.describeConfigs(List.of(resource)).all());
    return settings.values().iterator().next().get(name).value();
  }

  private static <T> T await(KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException failure ? failure : new KafkaException(e);
    }
  }
}
