package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.Producer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Kafka 4.4.0 drops the abort marker of a partition that has no leader. */
class KafkaLostMarkerIT {
  private static final int COORDINATOR_ID = 1;
  private static final int FAILING_BROKER_ID = 2;

  @RegisterExtension static final TestCluster cluster = new TestCluster(3);
  @RegisterExtension static final KafkaBroker broker = new KafkaBroker();

  @TempDir Path directory;

  /** The three cases share one broker outage, which has to outlast the transaction timeout. */
  @Test
  void repairsLostAbortMarkersEvenIfTheCoordinatorHasForgottenTheOutcome() throws Exception {
    broker.createTransactionLog();
    CommandProcess failingBroker = broker.addBroker(FAILING_BROKER_ID);
    try (RelayFixture both = createFixture("both", FAILING_BROKER_ID);
        RelayFixture events = createFixture("events", COORDINATOR_ID);
        RelayFixture unknown = createFixture("unknown", COORDINATOR_ID);
        EditLoad bothLoad = new EditLoad(both.getClient(), "both");
        EditLoad eventsLoad = new EditLoad(events.getClient(), "events");
        EditLoad unknownLoad = new EditLoad(unknown.getClient(), "unknown")) {
      CommandProcess bothRelay = both.startRelay();
      CommandProcess eventsRelay = events.startRelay();
      CommandProcess unknownRelay = unknown.startRelay();
      for (String topic : List.of("both", "events", "unknown")) {
        Polling.waitUntil(
            "topic [" + topic + "] has a committed record",
            () -> !broker.readTopic(topic, "read_committed").isEmpty());
      }
      both.pauseInTransaction(bothRelay);
      events.pauseInTransaction(eventsRelay);
      unknown.pauseInTransaction(unknownRelay);
      unknownRelay.kill();

      failingBroker.kill();
      List<Edit> bothEdits = bothLoad.stopAndGetEdits();
      List<Edit> eventsEdits = eventsLoad.stopAndGetEdits();
      List<Edit> unknownEdits = unknownLoad.stopAndGetEdits();
      // A new epoch aborts the transaction, and erases its outcome from the coordinator.
      startProducerEpoch("unknown");
      awaitAbort("both");
      awaitAbort("events");
      broker.startNode(FAILING_BROKER_ID);
      for (String topic : List.of("both", "both.cursors", "events", "unknown")) {
        assertThat(broker.hasOpenTransaction(topic)).as("topic [%s] lost a marker", topic).isTrue();
      }

      bothRelay.resume();
      eventsRelay.resume();
      unknown.startRelay();
      assertAll(
          () -> events.checkTopic(eventsEdits),
          () -> both.checkTopic(bothEdits),
          () -> unknown.checkTopic(unknownEdits));
    }
  }

  private RelayFixture createFixture(String name, int cursorBrokerId) throws Exception {
    RelayFixture fixture = new RelayFixture(cluster, broker, directory, name);
    fixture.createTopics(FAILING_BROKER_ID, cursorBrokerId);
    return fixture;
  }

  private static void startProducerEpoch(String name) {
    try (Producer<String, String> producer = broker.createProducer(formatTransactionalId(name))) {
      producer.initTransactions();
    }
  }

  private static void awaitAbort(String name) throws Exception {
    String id = formatTransactionalId(name);
    Polling.waitUntil(
        "the coordinator has aborted the transaction of [" + id + "]",
        () ->
            broker.getAdmin().describeTransactions(List.of(id)).description(id).get().state()
                == TransactionState.COMPLETE_ABORT);
  }

  private static String formatTransactionalId(String name) {
    return "cedarline-relay/" + name + "/" + name;
  }
}
