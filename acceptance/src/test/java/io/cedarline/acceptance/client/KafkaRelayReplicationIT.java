package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The replication of the relay's topics, on three brokers whose default is one replica. */
class KafkaRelayReplicationIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @TempDir Path directory;

  @BeforeAll
  static void addBrokers() throws Exception {
    broker.addBroker(2);
    broker.addBroker(3);
  }

  @Test
  void createsBothTopicsWithThreeReplicas() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "created")) {
      awaitSession(fixture.startRelay("--partitions=1"), 1);
      assertReplication("created", 3, "2");
      assertReplication("created.cursors", 3, "2");
    }
  }

  @Test
  void requiresTheReplicasOfTheEventsForTheCursor() throws Exception {
    broker
        .getAdmin()
        .createTopics(
            List.of(
                new NewTopic("existing", 1, (short) 2),
                new NewTopic("existing.cursors", 1, (short) 1)
                    .configs(Map.of("cleanup.policy", "compact"))))
        .all()
        .get();
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "existing")) {
      assertExit(fixture.startRelay(), 1, "topic [existing.cursors] has replication factor 1");

      broker.getAdmin().deleteTopics(List.of("existing.cursors")).all().get();
      awaitSession(fixture.startRelay(), 1);
      assertReplication("existing.cursors", 2, "1");
    }
  }

  @Test
  void refusesAReplacedTopicWithFewerReplicasUntilItIsConfigured() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "replaced")) {
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      recreateTopicWithDefaults("replaced");
      EditLoad.Edit edit = fixture.writeEdit(1);
      assertExit(relay, 1, "now has the brokers' defaults, with replication factor 1");
      assertExit(fixture.startRelay("--partitions=1"), 1, "now has the brokers' defaults");

      AlterConfigOp setting =
          new AlterConfigOp(new ConfigEntry("min.insync.replicas", "1"), AlterConfigOp.OpType.SET);
      ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, "replaced");
      broker.getAdmin().incrementalAlterConfigs(Map.of(topic, List.of(setting))).all().get();
      awaitSession(fixture.startRelay(), 1);
      fixture.checkTopic(List.of(edit));
    }
  }

  @Test
  void commitsNothingToAReplacedCursorTopic() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "uncompacted")) {
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      recreateTopicWithDefaults("uncompacted.cursors");
      fixture.writeEdit(1);
      assertExit(relay, 1, "[cleanup.policy] of topic [uncompacted.cursors] is [delete]");
      assertThat(broker.readTopic("uncompacted", "read_committed")).isEmpty();
    }
  }

  @Test
  void exitsOnceTheCursorTopicIsDeleted() throws Exception {
    Path properties =
        Files.writeString(
            directory.resolve("kafka.properties"),
            "max.block.ms=5000\nrequest.timeout.ms=5000\ndelivery.timeout.ms=6000\n");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "deleted")) {
      CommandProcess relay = fixture.startRelay("--partitions=1", "--kafka-config=" + properties);
      awaitSession(relay, 1);
      fixture.checkTopic(List.of(fixture.writeEdit(1)));
      broker.getAdmin().deleteTopics(List.of("deleted.cursors")).all().get();
      fixture.writeEdit(2);
      assertExit(relay, 1, "--accept-consumer");
    }
  }

  /** The result equals a topic that {@code auto.create.topics.enable} creates. */
  private static void recreateTopicWithDefaults(String name) throws Exception {
    broker.getAdmin().deleteTopics(List.of(name)).all().get();
    NewTopic topic = new NewTopic(name, Optional.empty(), Optional.empty());
    broker.getAdmin().createTopics(List.of(topic)).all().get();
  }

  private static void assertReplication(String topic, int replicaCount, String minInSyncCount)
      throws Exception {
    Admin admin = broker.getAdmin();
    TopicDescription description =
        admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic);
    assertThat(description.partitions().getFirst().replicas()).hasSize(replicaCount);
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config settings = admin.describeConfigs(List.of(resource)).all().get().get(resource);
    assertThat(settings.get("min.insync.replicas").value()).isEqualTo(minInSyncCount);
  }
}
