package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RoundRobinPartitioner;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What the Kafka relay writes, and when it refuses to. */
class KafkaRelayIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @TempDir Path directory;

  @Test
  void writesDeletesAndMarkersToACompactedTopic() throws Exception {
    createTopic("compacted", Map.of("cleanup.policy", "compact"));
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "compacted")) {
      CedarlineClient client = fixture.getClient();
      recreateConsumer("compacted", ",\"origins\":[\"client\",\"reshard\"]");
      client.write(Write.index("compacted", "自転車", "{\"price\": 1.50}"));
      client.write(Write.delete("compacted", "自転車"));
      cluster
          .getClient()
          .send("POST", "/compacted/_reshard", "{\"number_of_shards\":4}")
          .checkSuccess();
      awaitSession(fixture.startRelay("--tombstones"), 1);
      Polling.waitUntil("both markers arrive", () -> fixture.awaitRecords().size() >= 5);

      List<ConsumerRecord<String, String>> records = fixture.awaitRecords();
      List<ConsumerRecord<String, String>> edits =
          records.stream().filter(record -> record.key().equals("自転車")).toList();
      assertThat(edits)
          .map(KafkaRelayIT::getOperation)
          .containsExactly("create", "delete", "delete");
      assertThat(edits.get(0).value()).endsWith("\"after\":{\"price\": 1.50}}");
      assertThat(edits.get(1).value()).endsWith("\"after\":null}");
      assertThat(edits.get(2).value()).isNull();
      assertThat(records)
          .filteredOn(record -> getOperation(record).equals("marker"))
          .hasSize(2)
          .allMatch(record -> record.value().contains("\"event_id\":\"" + record.key() + "\""));
    }
  }

  @Test
  void writesASnapshotThatExceedsItsWindow() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "snapshot")) {
      cluster
          .getClient()
          .send("PUT", "/snapshot/_settings", "{\"feed.snapshot_window_bytes\":\"0b\"}")
          .checkSuccess();
      List<String> ids = List.of("L1", "L2", "L3");
      for (String id : ids) {
        fixture.getClient().write(Write.index("snapshot", id, "{}"));
      }
      recreateConsumer("snapshot", ",\"start\":\"snapshot\"");
      fixture.startRelay("--partitions=1");
      List<ConsumerRecord<String, String>> records = fixture.awaitRecords();
      assertThat(records).map(ConsumerRecord::key).containsExactlyInAnyOrderElementsOf(ids);
      assertThat(records).map(KafkaRelayIT::getOperation).containsOnly("copy");
    }
  }

  @Test
  void usesAddedPartitionsOnlyWhenTheirCountIsPassed() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "widened")) {
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      fixture.getClient().write(Write.index("widened", "L0", "{}"));
      fixture.awaitRecords();
      relay.close();
      broker
          .getAdmin()
          .createPartitions(Map.of("widened", NewPartitions.increaseTo(2)))
          .all()
          .get();

      for (int partitionCount : List.of(1, 2)) {
        relay = awaitSession(fixture.startRelay("--partitions=" + partitionCount), 1);
        for (int i = 0; i < 10; i++) {
          fixture.getClient().write(Write.index("widened", "L" + i, "{}"));
        }
        assertThat(fixture.awaitRecords().stream().map(ConsumerRecord::partition).distinct())
            .hasSize(partitionCount);
        relay.close();
      }
    }
  }

  @Test
  void laterSessionUsesNoPartitionThatWasAddedWhileTheRelayRan() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "grown");
        Producer<String, String> producer = broker.createProducer("cedarline-relay/grown/grown")) {
      fixture.createTopics(1, 1);
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=2"), 1);
      broker.getAdmin().createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
      // This ends the relay's session like an expired transaction.
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("grown", 1, "key", "value")).get();
      producer.abortTransaction();
      for (int i = 0; i < 10; i++) {
        fixture.getClient().write(Write.index("grown", "L" + i, "{}"));
      }

      awaitSession(relay, 2);
      assertThat(fixture.awaitRecords())
          .hasSize(10)
          .extracting(ConsumerRecord::partition)
          .containsOnly(0);
    }
  }

  @Test
  void neverSkipsAnOversizedEvent() throws Exception {
    createTopic("oversized", Map.of("max.message.bytes", "20000"));
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "oversized")) {
      for (int length : new int[] {19_000, 30_000, 10}) {
        fixture.getClient().write(Write.index("oversized", "L1", createSource(length)));
      }
      assertExit(fixture.startRelay(), 1, "needs [max.message.bytes] of at least");
      fixture.startRelay("--omit-oversized-documents");
      assertThat(fixture.awaitRecords())
          .map(record -> record.value().contains("\"documents_omitted\":true"))
          .containsExactly(false, true, false);
    }
  }

  @Test
  void refusesARecreatedConsumerUntilItIsAccepted() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "recreated")) {
      CedarlineClient client = fixture.getClient();
      assertExit(fixture.startRelay(), 1, "topic [recreated] does not exist");
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      client.write(Write.index("recreated", "large", createSource(4_000_000)));
      assertThat(fixture.awaitRecords().getFirst().value().length()).isGreaterThan(4_000_000);

      recreateConsumer("recreated", "");
      assertExit(relay, 1, "/_feed/recreated/_");
      client.write(Write.index("recreated", "later", "{}"));
      String uuid = client.getConsumer("recreated").fetchStatus().path("uuid").asText();
      assertExit(fixture.startRelay(), 1, "--accept-consumer " + uuid);
      relay = fixture.startRelay("--accept-consumer=" + uuid);
      assertThat(fixture.awaitRecords()).map(ConsumerRecord::key).containsExactly("large", "later");
      relay.close();

      broker.getAdmin().deleteTopics(List.of("recreated.cursors")).all().get();
      assertExit(fixture.startRelay(), 1, "has no cursor for consumer [recreated]");
    }
  }

  @Test
  void noticesAConsumerThatIsRecreatedBeforeItsFirstPage() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "unread")) {
      cluster.getClient().send("POST", "/_feed/unread/_pause", null).checkSuccess();
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      relay.pause();
      recreateConsumer("unread", "");
      fixture.writeEdit(1);
      relay.resume();
      assertExit(relay, 1, "unread");
      assertThat(broker.readTopic("unread", "read_committed")).isEmpty();
    }
  }

  @Test
  void beginsANewSessionInARecreatedTopic() throws Exception {
    createTopic("replaced", Map.of());
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "replaced")) {
      CommandProcess relay = awaitSession(fixture.startRelay(), 1);
      broker.getAdmin().deleteTopics(List.of("replaced")).all().get();
      createTopic("replaced", Map.of());
      EditLoad.Edit edit = fixture.writeEdit(1);

      awaitSession(relay, 2);
      fixture.checkTopic(List.of(edit));
    }
  }

  @Test
  void followsChangesOfTheMessageLimit() throws Exception {
    createTopic("limit", Map.of("max.message.bytes", "20000"));
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "limit")) {
      awaitSession(fixture.startRelay("--omit-oversized-documents"), 1);
      for (int limit : new int[] {100_000, 20_000}) {
        setMessageLimit("limit", String.valueOf(limit));
        fixture.getClient().write(Write.index("limit", "L1", createSource(30_000)));
        assertThat(fixture.awaitRecords().getLast().value().contains("documents_omitted"))
            .isEqualTo(limit < 30_000);
      }
    }
  }

  private static void setMessageLimit(String topic, String limit) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry("max.message.bytes", limit), AlterConfigOp.OpType.SET);
    broker.getAdmin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    Polling.waitUntil(
        "the broker has the limit",
        () -> {
          Config config =
              broker.getAdmin().describeConfigs(List.of(resource)).all().get().get(resource);
          return config.get("max.message.bytes").value().equals(limit);
        });
  }

  @Test
  void readsTheFirstKafkaPropertyAfterAByteOrderMark() throws Exception {
    Path file = Files.writeString(directory.resolve("kafka.properties"), "\uFEFFacks=1\r\n");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "configured")) {
      assertExit(fixture.startRelay("--kafka-config=" + file), 1, "[acks] is set by the relay");
    }
  }

  @Test
  void refusesAPartitioner() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "partitioner.class=" + RoundRobinPartitioner.class.getName());
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "partitioner")) {
      assertExit(
          fixture.startRelay("--kafka-config=" + file), 1, "[partitioner.class] is not supported");
    }
  }

  @Test
  void commitsABacklogThatExceedsOneTransactionTimeoutUnderAProducerQuota() throws Exception {
    createTopic("quota", Map.of());
    ClientQuotaAlteration quota =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "quota")),
            List.of(new ClientQuotaAlteration.Op("producer_byte_rate", 65_536.0)));
    broker.getAdmin().alterClientQuotas(List.of(quota)).all().get();
    Path file =
        Files.writeString(
            directory.resolve("kafka.properties"), "client.id=quota\ntransaction.timeout.ms=3000");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "quota")) {
      // The quota allows a burst of 10 s, and this takes 17 s.
      for (int i = 0; i < 110; i++) {
        fixture.getClient().write(Write.index("quota", "L" + i, createSource(10_000)));
      }
      fixture.startRelay("--kafka-config=" + file);
      assertThat(fixture.awaitRecords())
          .map(ConsumerRecord::key)
          .hasSize(110)
          .doesNotHaveDuplicates();
    }
  }

  private static String createSource(int length) {
    return "{\"text\":\"" + " ".repeat(length) + "\"}";
  }

  private static String getOperation(ConsumerRecord<String, String> record) {
    return new String(record.headers().lastHeader("op").value(), UTF_8);
  }

  private static void createTopic(String name, Map<String, String> settings) throws Exception {
    NewTopic topic = new NewTopic(name, 2, (short) 1).configs(settings);
    broker.getAdmin().createTopics(List.of(topic)).all().get();
  }

  private static void recreateConsumer(String name, String extraFields) throws Exception {
    cluster.getClient().send("DELETE", "/_feed/" + name, null).checkSuccess();
    String body = "{\"index\":\"" + name + "\"" + extraFields + "}";
    cluster.getClient().send("PUT", "/_feed/" + name + "?timeout=50s", body).checkSuccess();
  }
}
