package io.cedarline.relay;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates and inspects a relay's two topics. */
final class Topics {
  private static final Logger LOGGER = LoggerFactory.getLogger(Topics.class);

  /** An event has up to two documents of 4 MiB each. */
  private static final int CREATED_MAX_MESSAGE_BYTES = 9 << 20;

  /** Compaction skips the active segment, which every start of a relay reads. */
  private static final int CURSOR_SEGMENT_BYTES = 16 << 20;

  private static final int PREFERRED_REPLICA_COUNT = 3;

  /** Kafka assigns a new id to a topic that is deleted and created again. */
  record Ids(String eventTopicId, String cursorTopicId) {}

  private record Replication(int replicaCount, int minInSyncCount) {
    boolean isAtLeast(Replication other) {
      return replicaCount >= other.replicaCount && minInSyncCount >= other.minInSyncCount;
    }

    @Override
    public String toString() {
      return "replication factor %d and [min.insync.replicas] %d"
          .formatted(replicaCount, minInSyncCount);
    }
  }

  private final Admin admin;
  private final RelayConfig config;

  Topics(Admin admin, RelayConfig config) {
    this.admin = admin;
    this.config = config;
  }

  /**
   * Creates the topics that are missing, and checks that the cursor cannot expire. Returns whether
   * it created the event topic.
   */
  boolean prepareTopics() throws RelayException, InterruptedException {
    boolean createsEventTopic = !exists(config.topic());
    if (createsEventTopic) {
      Integer partitionCount = config.partitionCount();
      if (partitionCount == null) {
        throw new RelayException(
            "topic [" + config.topic() + "] does not exist; create it, or pass --partitions");
      }
      createEventTopic(partitionCount);
    }
    String cursorTopic = config.getCursorTopic();
    if (!exists(cursorTopic)) {
      createTopic(
          cursorTopic,
          1,
          fetchReplication(config.topic()),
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
    return createsEventTopic;
  }

  /** Checks that the cursor survives every failure of brokers that the events survive. */
  void checkCursorReplication() throws RelayException, InterruptedException {
    Replication required = fetchReplication(config.topic());
    Replication actual = fetchReplication(config.getCursorTopic());
    if (!actual.isAtLeast(required)) {
      throw new RelayException(
          ("topic [%s] has %s, but topic [%s] has %s, so a broker's failure could lose the cursor"
                  + " and keep the events; raise the former with kafka-reassign-partitions"
                  + " and kafka-configs")
              .formatted(config.getCursorTopic(), actual, config.topic(), required));
    }
  }

  /**
   * Checks the successor of a deleted event topic, which any client's request can have created with
   * the brokers' defaults. The cursor topic still has the deleted topic's replication.
   */
  void checkReplacedEventTopic() throws RelayException, InterruptedException {
    Replication required = fetchReplication(config.getCursorTopic());
    Replication actual = fetchReplication(config.topic());
    if (!actual.isAtLeast(required)
        && fetchSettings(config.topic()).entries().stream()
            .noneMatch(entry -> entry.source() == ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG)) {
      throw new RelayException(
          ("topic [%s] was deleted, and now has the brokers' defaults, with %s, as from"
                  + " [auto.create.topics.enable], but topic [%s] has %s. Delete it and start the"
                  + " relay with --partitions, or raise its replication. To keep it unchanged, set"
                  + " its [min.insync.replicas] with kafka-configs")
              .formatted(config.topic(), actual, config.getCursorTopic(), required));
    }
  }

  int fetchMaxMessageBytes() throws InterruptedException {
    return Integer.parseInt(fetchSetting(config.topic(), TopicConfig.MAX_MESSAGE_BYTES_CONFIG));
  }

  List<TopicPartition> listPartitions(String topic) throws InterruptedException {
    return fetchPartitions(topic).stream()
        .map(partition -> new TopicPartition(topic, partition.partition()))
        .toList();
  }

  private boolean exists(String topic) throws InterruptedException {
    try {
      fetchPartitions(topic);
      return true;
    } catch (UnknownTopicOrPartitionException _) {
      return false;
    }
  }

  /**
   * Takes three replicas with two in sync as far as there are brokers, or the defaults if higher.
   */
  private void createEventTopic(int partitionCount) throws InterruptedException {
    String name = config.topic();
    CreateTopicsResult defaults =
        admin.createTopics(
            List.of(new NewTopic(name, Optional.of(partitionCount), Optional.empty())),
            new CreateTopicsOptions().validateOnly(true));
    int brokerCount = await(admin.describeCluster().nodes()).size();
    int replicaCount =
        Math.max(
            await(defaults.replicationFactor(name)),
            Math.min(brokerCount, PREFERRED_REPLICA_COUNT));
    int defaultMinInSyncCount =
        Integer.parseInt(
            await(defaults.config(name)).get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG).value());
    int minInSyncCount =
        Math.clamp(
            defaultMinInSyncCount, replicaCount >= PREFERRED_REPLICA_COUNT ? 2 : 1, replicaCount);
    createTopic(
        name,
        partitionCount,
        new Replication(replicaCount, minInSyncCount),
        Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, "" + CREATED_MAX_MESSAGE_BYTES));
  }

  private void createTopic(
      String name, int partitionCount, Replication replication, Map<String, String> settings)
      throws InterruptedException {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, "" + replication.minInSyncCount);
    allSettings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
    NewTopic topic = new NewTopic(name, partitionCount, (short) replication.replicaCount);
    await(admin.createTopics(List.of(topic.configs(allSettings))).all());
    LOGGER.info("created topic [{}] with {}", name, replication);
  }

  /** Takes the partition with the fewest replicas, because one that is being moved lists more. */
  private Replication fetchReplication(String topic) throws InterruptedException {
    int replicaCount =
        fetchPartitions(topic).stream()
            .mapToInt(partition -> partition.replicas().size())
            .min()
            .orElseThrow();
    int minInSyncCount =
        Integer.parseInt(fetchSetting(topic, TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG));
    return new Replication(replicaCount, Math.min(minInSyncCount, replicaCount));
  }

  private List<TopicPartitionInfo> fetchPartitions(String topic) throws InterruptedException {
    return describeTopic(topic).partitions();
  }

  Ids fetchIds() throws InterruptedException {
    Map<String, TopicDescription> descriptions =
        await(
            admin.describeTopics(List.of(config.topic(), config.getCursorTopic())).allTopicNames());
    return new Ids(
        requireNonNull(descriptions.get(config.topic())).topicId().toString(),
        requireNonNull(descriptions.get(config.getCursorTopic())).topicId().toString());
  }

  private TopicDescription describeTopic(String topic) throws InterruptedException {
    return await(admin.describeTopics(List.of(topic)).allTopicNames()).values().iterator().next();
  }

  private String fetchSetting(String topic, String name) throws InterruptedException {
    return fetchSettings(topic).get(name).value();
  }

  private Config fetchSettings(String topic) throws InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      Map<ConfigResource, Config> settings = await(admin.describeConfigs(List.of(resource)).all());
      return settings.values().iterator().next();
    } catch (TopicAuthorizationException _) {
      throw new TopicAuthorizationException(
          "the relay needs the [DescribeConfigs] permission for topic [" + topic + "]");
    }
  }

  static <T> T await(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof KafkaException failure ? failure : new KafkaException(e);
    }
  }
}
