package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.client.RelayFixture.assertExit;
import static io.cedarline.acceptance.client.RelayFixture.awaitSession;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  @CsvSource({"idle, idle, false", "killed, killed.cursors, true"})
  void repairsALostCommitMarkerWithoutFurtherEdits(
      String name, String failingTopic, boolean killsRelay) throws Exception {
    loseCommitMarker(name, failingTopic);
    if (killsRelay) {
      killRelayAndStartBroker(failingTopic);
      fixture.startRelay();
    } else {
      failingBroker = broker.startNode(FAILING_BROKER_ID);
    }
    fixture.checkTopic(edits);
  }

  @ParameterizedTest
  @CsvSource({"events, events", "cursor, cursor.cursors"})
  void anAbortAfterALostCommitMarkerLosesAndRepeatsNothing(String name, String failingTopic)
      throws Exception {
    loseCommitMarker(name, failingTopic);
    killRelayAndStartBroker(failingTopic);
    killNextRelayInTransaction(failingTopic);
    broker.setReadPermission(name, false);
    assertExit(fixture.startRelay(), 1, "[Read] permission for topic [" + name + "]");
    broker.setReadPermission(name, true);
    awaitSession(fixture.startRelay(), 1).kill();
    awaitSession(fixture.startRelay(), 1);
    fixture.checkTopic(edits);
  }

  @ParameterizedTest
  @CsvSource({"discarded, true", "open, false"})
  void resendsExpiredRecordsFromTheFeed(String name, boolean aborts) throws Exception {
    loseCommitMarker(name, name);
    killRelayAndStartBroker(name);
    if (aborts) {
      killNextRelayInTransaction(name);
    }
    edits.add(fixture.writeEdit(3));
    broker.deleteRecords(name);
    assertThat(broker.readTopic(name, "read_committed")).as("the other partition").isNotEmpty();
    awaitSession(fixture.startRelay(), 1);
    fixture.checkTopic(edits);
  }

  @Test
  void stopsIfTheEventsOfAnOpenCursorHaveExpired() throws Exception {
    String name = "unknown";
    loseCommitMarker(name, name + ".cursors");
    killRelayAndStartBroker(name + ".cursors");
    broker.deleteRecords(name);
    for (int i = 0; i < 2; i++) {
      assertExit(fixture.startRelay(), 1, "nothing shows whether readers received them");
    }
    broker.writeTombstone(name + ".cursors", name + "/offsets");
    awaitSession(fixture.startRelay(), 1);
    fixture.checkTopic(edits);
  }

  @ParameterizedTest
  @ValueSource(strings = {"skip", "replay"})
  void followsTheDecisionAboutTheExpiredEventsOfAnOpenCursor(String action) throws Exception {
    loseCommitMarker(action, action + ".cursors");
    killRelayAndStartBroker(action + ".cursors");
    int expiredCount = broker.readTopic(action, "read_committed").size();
    broker.deleteRecords(action);
    Matcher option =
        Pattern.compile("--" + action + "-page \\d+")
            .matcher(fixture.startRelay().awaitExit().output());
    assertThat(option.find()).isTrue();

    awaitSession(fixture.startRelay(option.group().split(" ", -1)), 1);

    Polling.waitUntil(
        "the feed is committed",
        () ->
            cluster.getClient().get("/_feed/" + action).requireSuccess().path("lag_events").asInt(1)
                == 0);
    assertThat(expiredCount).isPositive();
    assertThat(broker.readTopic(action, "read_committed"))
        .hasSize(edits.size() - (action.equals("skip") ? expiredCount : 0));
  }

  /** Leaves the broker stopped. If the event topic fails, its second partition gets the marker. */
  private void loseCommitMarker(String name, String failingTopic) throws Exception {
    // No timeout may end the transaction while the proxy delays its commit.
    Path properties =
        Files.writeString(directory.resolve("kafka.properties"), "transaction.timeout.ms=600000");
    fixture = new RelayFixture(cluster, broker, directory, name);
    if (failingTopic.equals(name)) {
      fixture.createTopics(Map.of(0, List.of(FAILING_BROKER_ID), 1, List.of(1)), 1);
    } else {
      fixture.createTopics(1, FAILING_BROKER_ID);
    }
    relay = awaitSession(fixture.startRelay("--kafka-config=" + properties), 1);
    interceptEndOfWrites(
        name,
        request -> {
          failingBroker.close();
          Polling.waitUntil("the partition has no leader", () -> !broker.hasLeader(failingTopic));
          broker.getProxy().removeInterceptors();
          return request;
        });
    List<Write> writes =
        IntStream.range(0, 200)
            .mapToObj(i -> Write.upsert(name, "L" + i, "{\"price\":1}"))
            .toList();
    for (WriteResult result : fixture.getClient().writeBulk(writes)) {
      WriteResult.Saved saved = (WriteResult.Saved) result;
      edits.add(new Edit(saved.id(), saved.eventId(), saved.seqNo(), 1));
    }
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
  }

  private void killRelayAndStartBroker(String failingTopic) throws Exception {
    relay.kill();
    failingBroker = broker.startNode(FAILING_BROKER_ID);
    assertThat(broker.hasOpenTransaction(failingTopic)).as("the marker is lost").isTrue();
  }

  private void killNextRelayInTransaction(String topic) throws Exception {
    interceptEndOfWrites(
        topic,
        _ -> {
          broker.getProxy().removeInterceptors();
          relay.kill();
          throw new IOException("the request is dropped");
        });
    relay = fixture.startRelay();
    Polling.waitUntil("the relay is killed", () -> !relay.process().isAlive());
  }

  /** Forwards the ends of transactions that have not written to the first partition of topic. */
  private static void interceptEndOfWrites(String topic, KafkaProxy.Interceptor interceptor)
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
