package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The start of a session after a kill, a takeover, an outage or a restore. */
class KafkaRelayRestartIT {
  private static final String NAME = "restart";
  private static final int PARTITION_COUNT = 64;
  private static final int EVENT_COUNT = 900;

  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = KafkaBroker.createWithProxy();

  @TempDir Path directory;

  @Test
  void aRestartChecksAllPartitionsTogether() throws Exception {
    KafkaProxy proxy = broker.getProxy();
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, NAME)) {
      fixture
          .getClient()
          .writeBulk(
              IntStream.range(0, EVENT_COUNT)
                  .mapToObj(index -> Write.upsert(NAME, "L" + index, "{\"price\":1}"))
                  .toList());
      // A later transaction without events would leave no ranges to check.
      proxy.setInterceptor(
          ApiKeys.END_TXN,
          request -> {
            if (hasCommittedEvents()) {
              throw new IOException("the request is dropped");
            }
            return request;
          });
      CommandProcess first = awaitSession(fixture.startRelay("--partitions=" + PARTITION_COUNT), 1);
      Polling.waitUntil("events are committed", KafkaRelayRestartIT::hasCommittedEvents);
      first.kill();
      proxy.removeInterceptors();

      AtomicInteger requestCount = new AtomicInteger();
      proxy.setInterceptor(
          ApiKeys.LIST_OFFSETS,
          request -> {
            requestCount.incrementAndGet();
            return request;
          });
      awaitSession(fixture.startRelay(), 1);
      assertThat(requestCount.get()).as("ListOffsets requests").isLessThan(PARTITION_COUNT / 2);
      Polling.waitUntil(
          "all events are readable",
          () -> broker.readTopic(NAME, "read_committed").size() >= EVENT_COUNT);
      assertThat(fixture.awaitRecords())
          .extracting(ConsumerRecord::key)
          .hasSize(EVENT_COUNT)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void aFencedRelayWaitsForASlowSuccessor() throws Exception {
    KafkaProxy proxy = broker.getProxy();
    Path properties =
        Files.writeString(directory.resolve("kafka.properties"), "client.id=successor");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "takeover")) {
      CommandProcess first = awaitSession(fixture.startRelay("--partitions=1"), 1);
      List<EditLoad.Edit> edits = new CopyOnWriteArrayList<>();
      proxy.setInterceptor(
          ApiKeys.PRODUCE,
          request -> {
            // The successor has fenced the first relay, which this edit makes it notice.
            if (edits.isEmpty() && new String(request, ISO_8859_1).contains("successor")) {
              edits.add(fixture.writeEdit(1));
              Thread.sleep(Duration.ofSeconds(10));
            }
            return request;
          });
      CommandProcess second = awaitSession(fixture.startRelay("--kafka-config=" + properties), 1);
      RelayFixture.assertExit(first, 3, "has taken over");
      assertThat(Files.readString(first.outputFile())).containsOnlyOnce("relaying");
      assertThat(Files.readString(second.outputFile())).doesNotContain("; retrying");
      fixture.checkTopic(edits);
    } finally {
      proxy.removeInterceptors();
    }
  }

  @Test
  void aRunningRelayWaitsUntilTheBootstrapNameResolvesAgain() throws Exception {
    String hosts = "127.0.0.1 localhost kafka.test\n";
    Path hostsFile = Files.writeString(directory.resolve("hosts"), hosts);
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "unresolved")) {
      CommandProcess relay =
          fixture.startRelay(
              List.of("-Djdk.net.hosts.file=" + hostsFile, "-Dsun.net.inetaddr.ttl=0"),
              broker.getAddress().replace("127.0.0.1", "kafka.test"),
              "--partitions=1");
      awaitSession(relay, 1);
      Files.writeString(hostsFile, "127.0.0.1 localhost\n");
      try (Producer<String, String> producer =
          broker.createProducer("cedarline-relay/unresolved/unresolved")) {
        // This ends the relay's session like an expired transaction.
        producer.initTransactions();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("unresolved", "key", "value")).get();
        producer.abortTransaction();
      }
      List<EditLoad.Edit> edits = List.of(fixture.writeEdit(1), fixture.writeEdit(2));
      Polling.waitUntil(
          "a new client has failed",
          () -> Files.readString(relay.outputFile()).contains("No resolvable bootstrap"));
      Files.writeString(hostsFile, hosts);
      awaitSession(relay, 2);
      fixture.checkTopic(edits);
    }
  }

  @Test
  void eventsBehindAnotherTransactionAreNeitherLostNorRepeatedOnceTheyExpire() throws Exception {
    String name = "shared";
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, name);
        Producer<String, String> producer = broker.createProducer("other")) {
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(name, "key", "value")).get();
      fixture.writeEdit(1);
      Polling.waitUntil(
          "the event is committed",
          () ->
              fixture.getClient().getConsumer(name).fetchStatus().path("lag_events").asInt(-1)
                  == 0);
      relay.kill();
      producer.abortTransaction();
      Polling.waitUntil(
          "the event is readable", () -> broker.readTopic(name, "read_committed").size() == 1);
      broker.deleteRecords(name);
      awaitSession(fixture.startRelay(), 1);
      fixture.checkTopic(List.of(fixture.writeEdit(2)));
    }
  }

  @Test
  void aCursorStaysValidIfARestoreIsRepeated() throws Exception {
    String name = "restored";
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, name)) {
      EditLoad.Edit firstEdit = fixture.writeEdit(1);
      runBackupCommand("backup", name);
      CommandProcess relay = awaitSession(fixture.startRelay("--partitions=1"), 1);
      fixture.checkTopic(List.of(firstEdit));
      for (int i = 0; i < 2; i++) {
        relay.kill();
        cluster.getClient().send("DELETE", "/_feed/" + name, null).requireSuccess();
        cluster.getClient().send("DELETE", "/" + name, null).requireSuccess();
        runBackupCommand("restore", name);
        relay = awaitSession(fixture.startRelay(), 1);
      }
      cluster.getClient().send("POST", "/_feed/" + name + "/_resume", null).requireSuccess();
      fixture.checkTopic(List.of(firstEdit, fixture.writeEdit(2)));
    }
  }

  private void runBackupCommand(String command, String index) throws Exception {
    CommandProcess.Result result =
        CommandProcess.runToExit(
            directory,
            List.of(
                command,
                directory.resolve("backup").toString(),
                "--index=" + index,
                "--url=" + EditLoad.joinUrls(cluster)));
    assertThat(result.exitCode()).as(result.output()).isZero();
  }

  /** Transactions start small and double, so by then the last one spans most partitions. */
  private static boolean hasCommittedEvents() throws Exception {
    return broker.readTopic(NAME, "read_committed").size() >= EVENT_COUNT / 4;
  }
}
