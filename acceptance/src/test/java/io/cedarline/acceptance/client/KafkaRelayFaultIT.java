package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka relay delivers each edit once and in order, whatever fails. */
class KafkaRelayFaultIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @TempDir Path directory;

  @Test
  void survivesKillsOfTheRelayTheBrokerAndANode() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "kills");
        EditLoad load = new EditLoad(fixture.getClient(), "kills")) {
      for (int round = 0; round < 2; round++) {
        CommandProcess relay = awaitSession(fixture.startRelay("--partitions=4"), 1);
        load.awaitMoreEdits(300);
        fixture.pauseInTransaction(relay);
        relay.kill();
      }
      CommandProcess relay = awaitSession(fixture.startRelay(), 1);
      cluster
          .getClient()
          .send("POST", "/kills/_reshard", "{\"number_of_shards\":4}")
          .checkSuccess();
      fixture.pauseInTransaction(relay);
      broker.kill();
      relay.resume();
      cluster.getNode(0).kill();
      load.awaitMoreEdits(300);
      cluster.restart(List.of(cluster.getNode(0)));
      broker.start();
      load.awaitMoreEdits(300);
      List<Edit> edits = load.stopAndGetEdits();
      fixture.checkTopic(edits);
      assertThat(broker.readTopic("kills", "read_uncommitted").size())
          .as("the count of records including aborted ones")
          .isGreaterThan(edits.size());
    }
  }

  @Test
  void aNewerRelayFencesTheOlderButAnExpiredTransactionDoesNot() throws Exception {
    Path properties =
        Files.writeString(directory.resolve("kafka.properties"), "transaction.timeout.ms=3000");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "fencing");
        EditLoad load = new EditLoad(fixture.getClient(), "fencing")) {
      CommandProcess running = awaitSession(fixture.startRelay("--partitions=4"), 1);
      CommandProcess paused = awaitSession(fixture.startRelay(), 1);
      assertExit(running, 3, "Another relay has taken over");

      fixture.pauseInTransaction(paused);
      CommandProcess newest = awaitSession(fixture.startRelay("--kafka-config=" + properties), 1);
      load.awaitMoreEdits(300);
      paused.resume();
      assertExit(paused, 3, "Another relay has taken over");

      fixture.pauseInTransaction(newest);
      Polling.waitUntil("the transaction expires", () -> !broker.hasOpenTransaction("fencing"));
      newest.resume();
      awaitSession(newest, 2);
      fixture.checkTopic(load.stopAndGetEdits());
    }
  }

  @Test
  void doesNotResumeFromACursorBeforeAnotherOpenTransaction() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "shared");
        EditLoad load = new EditLoad(fixture.getClient(), "shared");
        Producer<String, String> other = broker.createProducer("other-relay")) {
      CommandProcess first = awaitSession(fixture.startRelay("--partitions=4"), 1);
      other.initTransactions();
      other.beginTransaction();
      other.send(new ProducerRecord<>("shared.cursors", "other", "{}")).get();
      int visibleCount = broker.readTopic("shared", "read_uncommitted").size();
      Polling.waitUntil(
          "the relay commits behind the open transaction",
          () -> broker.readTopic("shared", "read_committed").size() > visibleCount);
      first.kill();
      CommandProcess second = fixture.startRelay();
      Polling.waitUntil(
          "the second relay has read the cursor topic as far as it is stable",
          () ->
              Pattern.compile("waiting for|relaying")
                  .matcher(Files.readString(second.outputFile()))
                  .find());
      other.abortTransaction();
      awaitSession(second, 1);
      fixture.checkTopic(load.stopAndGetEdits());
    }
  }
}
