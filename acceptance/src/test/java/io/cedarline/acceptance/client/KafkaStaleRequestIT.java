package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Old requests and old answers, with the transaction protocol of Kafka 3. */
class KafkaStaleRequestIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @RegisterExtension
  static final KafkaBroker broker = KafkaBroker.createWithProxy("--feature=transaction.version=0");

  @TempDir Path directory;

  @AfterEach
  void removeInterceptors() {
    broker.getProxy().removeInterceptors();
  }

  @Test
  void aLateCommitRequestDoesNotCommitTheNextCursorWithoutItsEvents() throws Exception {
    broker.createTransactionLog();
    broker.addBroker(2);
    KafkaProxy proxy = broker.getProxy();
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "late")) {
      fixture.createTopics(1, 2);
      AtomicReference<byte[]> lastCommit = new AtomicReference<>();
      proxy.setInterceptor(ApiKeys.END_TXN, request -> lastCommit.updateAndGet(_ -> request));
      awaitSession(fixture.startRelay(), 1);
      List<Edit> edits = new ArrayList<>(List.of(fixture.writeEdit(1)));
      fixture.checkTopic(edits);
      Polling.waitUntil(
          "the cursor is committed", () -> !broker.hasOpenTransaction("late.cursors"));

      AtomicBoolean wasDelivered = new AtomicBoolean();
      proxy.setInterceptor(
          ApiKeys.PRODUCE,
          request -> {
            proxy.removeInterceptors();
            Polling.waitUntil(
                "the cursor is written", () -> broker.hasOpenTransaction("late.cursors"));
            proxy.sendRequest(lastCommit.get());
            wasDelivered.set(true);
            return request;
          });
      edits.add(fixture.writeEdit(2));
      Polling.waitUntil("the late request is delivered", wasDelivered::get);
      fixture.checkTopic(edits);
    }
  }

  @Test
  void sigtermDuringADelayedCommitLeavesAConfirmedPage() throws Exception {
    KafkaProxy proxy = broker.getProxy();
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "stopped")) {
      fixture.createTopics(1, 1);
      CommandProcess relay = awaitSession(fixture.startRelay(), 1);
      fixture.checkTopic(List.of(fixture.writeEdit(1)));
      proxy.setInterceptor(
          ApiKeys.END_TXN,
          request -> {
            proxy.removeInterceptors();
            relay.process().destroy();
            Thread.sleep(500);
            return request;
          });
      fixture.writeEdit(2);
      relay.awaitExit();
      Polling.waitUntil("the page is committed", () -> !broker.hasOpenTransaction("stopped"));
      assertThat(broker.readTopic("stopped", "read_committed")).hasSize(2);

      broker.deleteRecords("stopped");
      awaitSession(fixture.startRelay(), 1);
      fixture.checkTopic(List.of(fixture.writeEdit(3)));
    }
  }

  @Test
  void anOldEndOffsetOfTheCursorTopicDoesNotHideTheCursor() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "stale")) {
      fixture.createTopics(1, 1);
      CommandProcess first = awaitSession(fixture.startRelay(), 1);
      List<Edit> edits = new ArrayList<>(List.of(fixture.writeEdit(1)));
      fixture.checkTopic(edits);
      first.kill();

      broker
          .getProxy()
          .setInterceptor(ApiKeys.LIST_OFFSETS, request -> askForEarliestOffset(request, true));
      assertThat(broker.readTopic("stale.cursors", "read_uncommitted")).isEmpty();
      awaitSession(fixture.startRelay(), 1);
      edits.add(fixture.writeEdit(2));
      fixture.checkTopic(edits);
    }
  }

  @Test
  void anOldEndOffsetOfTheEventTopicDoesNotHideItsRecords() throws Exception {
    try (RelayFixture fixture = new RelayFixture(cluster, broker, directory, "hidden")) {
      fixture.createTopics(1, 1);
      broker.writeTombstone("hidden", "earlier");
      broker
          .getProxy()
          .setInterceptor(ApiKeys.LIST_OFFSETS, request -> askForEarliestOffset(request, false));
      assertThat(broker.fetchEndOffset("hidden")).isZero();
      RelayFixture.assertExit(fixture.startRelay(), 1, "--accept-consumer");
    }
  }

  /** The broker then answers like a leader that was deposed before the first record. */
  private static byte[] askForEarliestOffset(byte[] request, boolean isCursorTopic) {
    String text = new String(request, ISO_8859_1);
    int latestTimestampIndex = text.lastIndexOf(Character.toString(0xff).repeat(Long.BYTES) + "\0");
    if (text.contains(".cursors") == isCursorTopic && latestTimestampIndex >= 0) {
      ByteBuffer.wrap(request).putLong(latestTimestampIndex, ListOffsetsRequest.EARLIEST_TIMESTAMP);
    }
    return request;
  }
}
