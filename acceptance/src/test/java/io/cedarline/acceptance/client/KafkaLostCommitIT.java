package io.cedarline.acceptance.client;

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
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kafka 4.4.0 drops the commit marker of a partition that has no leader. */
class KafkaLostCommitIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = KafkaBroker.createWithProxy();

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"events, events, 2, 1", "cursor, cursor.cursors, 1, 3"})
  void anAbortAfterALostCommitMarkerLosesAndRepeatsNothing(
      String name, String failingTopic, int eventBrokerId, int cursorBrokerId) throws Exception {
    broker.createTransactionLog();
    int failingBrokerId = Math.max(eventBrokerId, cursorBrokerId);
    CommandProcess failingBroker = broker.addBroker(failingBrokerId);
    // No timeout may end the transaction while the proxy delays its commit.
    Path properties =
        Files.writeString(directory.resolve("kafka.properties"), "transaction.timeout.ms=600000");
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, name)) {
      fixture.createTopics(eventBrokerId, cursorBrokerId);
      CommandProcess relay = awaitSession(fixture.startRelay("--kafka-config=" + properties), 1);
      List<Edit> edits = new ArrayList<>(List.of(fixture.writeEdit(1)));
      fixture.checkTopic(edits);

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
      broker.startNode(failingBrokerId);
      assertThat(broker.hasOpenTransaction(failingTopic)).as("the marker is lost").isTrue();

      interceptCommitOfEvents(
          name,
          _ -> {
            broker.getProxy().removeInterceptors();
            relay.kill();
            throw new IOException("the request is dropped");
          });
      edits.add(fixture.writeEdit(3));
      Polling.waitUntil("the relay is killed", () -> !relay.process().isAlive());
      awaitSession(fixture.startRelay(), 1).kill();
      awaitSession(fixture.startRelay(), 1);
      fixture.checkTopic(edits);
    }
  }

  /** A page without events also has a transaction, which this forwards. */
  private static void interceptCommitOfEvents(String topic, KafkaProxy.Interceptor interceptor) {
    broker
        .getProxy()
        .setInterceptor(
            ApiKeys.END_TXN,
            request ->
                broker.hasOpenTransaction(topic) ? interceptor.interceptRequest(request) : request);
  }
}
