package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka 4.4.0 drops the commit marker of a partition that has no leader. */
class KafkaLostCommitIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = KafkaBroker.createWithProxy();

  private static final int FAILING_BROKER_ID = 2;
  private static CommandProcess failingBroker;

  @TempDir Path directory;

  private final List<Edit> edits = new ArrayList<>();
  private RelayFixture fixture;
  private CommandProcess relay;

  @BeforeAll
  static void addBroker() throws Exception {
    broker.createTransactionLog();
    failingBroker = broker.addBroker(FAILING_BROKER_ID);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @ParameterizedTest
  @CsvSource({
    "events, events, true",
    "cursor, cursor.cursors, true",
    "denied, denied.cursors, false"
  })
  void anAbortAfterALostCommitMarkerLosesAndRepeatsNothing(
      String name, String failingTopic, boolean canRead) throws Exception {
    loseCommitMarker(name, failingTopic, canRead);
    killRelayBeforeCommit(name);
    awaitSession(fixture.startRelay(), 1).kill();
    awaitSession(fixture.startRelay(), 1);
    broker.setReadPermission(name, true);
    fixture.checkTopic(edits);
  }

  @ParameterizedTest
  @CsvSource({"discarded, true", "open, false"})
  void stopsIfUnreadableRecordsHaveExpired(String name, boolean aborts) throws Exception {
    loseCommitMarker(name, name, true);
    if (aborts) {
      killRelayBeforeCommit(name);
    } else {
      relay.kill();
      edits.add(fixture.writeEdit(3));
    }
    broker.deleteRecords(name);
    for (int i = 0; i < 2; i++) {
      assertExit(fixture.startRelay(), 1, "offsets 2 to 2 of partition [" + name + "-0]");
    }
    broker.writeTombstone(name + ".cursors", name + "/offsets");
    awaitSession(fixture.startRelay(), 1);
    fixture.checkTopic(List.of(edits.getLast()));
  }

  @Test
  void stopsUntilItMayReadDiscardedRecords() throws Exception {
    String name = "unreadable";
    loseCommitMarker(name, name, false);
    killRelayBeforeCommit(name);
    assertExit(fixture.startRelay(), 1, "grant the relay [Read]");
    broker.setReadPermission(name, true);
    awaitSession(fixture.startRelay(), 1);
    fixture.checkTopic(edits);
  }

  private void loseCommitMarker(String name, String failingTopic, boolean canRead)
      throws Exception {
    // No timeout may end the transaction while the proxy delays its commit.
    Path properties =
        Files.writeString(directory.resolve("kafka.properties"), "transaction.timeout.ms=600000");
    fixture = new RelayFixture(cluster, broker, directory, name);
    boolean losesEventMarker = failingTopic.equals(name);
    fixture.createTopics(
        losesEventMarker ? FAILING_BROKER_ID : 1, losesEventMarker ? 1 : FAILING_BROKER_ID);
    broker.setReadPermission(name, canRead);
    relay = awaitSession(fixture.startRelay("--kafka-config=" + properties), 1);
    edits.add(fixture.writeEdit(1));
    Polling.waitUntil("the first event has its marker", () -> broker.fetchEndOffset(name) == 2);

    interceptCommitOfEvents(
        name,
        request -> {
          failingBroker.close();
          Polling.waitUntil("the partition has no leader", () -> !broker.hasLeader(failingTopic));
          broker.getProxy().removeInterceptors();
          return request;
        });
    edits.add(fixture.writeEdit(2));
    Polling.waitUntil(
        "the coordinator has dropped the marker",
        () ->
            broker
                .readLog()
                .lines()
                .anyMatch(
                    line ->
                        line.contains("find leader endpoint")
                            && line.contains(failingTopic + "-0")));
    failingBroker = broker.startNode(FAILING_BROKER_ID);
    if (canRead || !losesEventMarker) {
      assertThat(broker.hasOpenTransaction(failingTopic)).as("the marker is lost").isTrue();
    }
  }

  private void killRelayBeforeCommit(String name) throws Exception {
    interceptCommitOfEvents(
        name,
        _ -> {
          broker.getProxy().removeInterceptors();
          relay.kill();
          throw new IOException("the request is dropped");
        });
    edits.add(fixture.writeEdit(3));
    Polling.waitUntil("the relay is killed", () -> !relay.process().isAlive());
  }

  /** Forwards the commits of transactions without events. */
  private static void interceptCommitOfEvents(String topic, KafkaProxy.Interceptor interceptor)
      throws Exception {
    long endOffset = broker.fetchEndOffset(topic);
    broker
        .getProxy()
        .setInterceptor(
            ApiKeys.END_TXN,
            request ->
                broker.fetchEndOffset(topic) > endOffset
                    ? interceptor.interceptRequest(request)
                    : request);
  }
}
