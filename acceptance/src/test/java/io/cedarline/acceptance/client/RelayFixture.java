package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.cli.Main;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import io.cedarline.client.http.ClientJson;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** An index, a pull consumer and a topic that share one name, and the relays between them. */
final class RelayFixture implements AutoCloseable {
  private final TestCluster cluster;
  private final KafkaBroker broker;
  private final Path directory;
  private final String name;
  private final CedarlineClient client;
  private final List<CommandProcess> relays = new ArrayList<>();

  RelayFixture(TestCluster cluster, KafkaBroker broker, Path directory, String name)
      throws Exception {
    this.cluster = cluster;
    this.broker = broker;
    this.directory = directory;
    this.name = name;
    client = EditLoad.prepareIndex(cluster, name);
  }

  CedarlineClient getClient() {
    return client;
  }

  /** Creates both topics with one partition and one replica. */
  void createTopics(int eventBrokerId, int cursorBrokerId) throws Exception {
    createTopics(Map.of(0, List.of(eventBrokerId)), cursorBrokerId);
  }

  void createTopics(Map<Integer, List<Integer>> eventReplicas, int cursorBrokerId)
      throws Exception {
    NewTopic eventTopic = new NewTopic(name, eventReplicas);
    NewTopic cursorTopic =
        new NewTopic(name + ".cursors", Map.of(0, List.of(cursorBrokerId)))
            .configs(Map.of("cleanup.policy", "compact"));
    broker.getAdmin().createTopics(List.of(eventTopic, cursorTopic)).all().get();
  }

  /** Sets the price of one and the same listing. */
  Edit writeEdit(long price) throws Exception {
    Write write = Write.upsert(name, "L", "{\"price\":" + price + "}");
    WriteResult.Saved saved = (WriteResult.Saved) client.writeBulk(List.of(write)).getFirst();
    return new Edit(saved.id(), saved.eventId(), saved.seqNo(), price);
  }

  CommandProcess startRelay(String... options) throws Exception {
    return startRelay(List.of(), broker.getAddress(), options);
  }

  CommandProcess startRelay(List<String> jvmOptions, String bootstrapServers, String... options)
      throws Exception {
    List<String> arguments = new ArrayList<>(List.of("relay", "kafka", name, "--topic", name));
    arguments.add("--url=" + EditLoad.joinUrls(cluster));
    arguments.add("--bootstrap-servers=" + bootstrapServers);
    arguments.addAll(List.of(options));
    relays.add(CommandProcess.start(directory, jvmOptions, Main.class.getName(), arguments));
    return relays.getLast();
  }

  /** Waits until {@code relay} has claimed the cursor {@code sessionCount} times. */
  static CommandProcess awaitSession(CommandProcess relay, int sessionCount) throws Exception {
    Polling.waitUntil(
        "the relay has started session " + sessionCount,
        () -> {
          String output = Files.readString(relay.outputFile());
          assertThat(relay.process().isAlive()).as(output).isTrue();
          return output.lines().filter(line -> line.contains("relaying")).count() >= sessionCount;
        });
    return relay;
  }

  static void assertExit(CommandProcess relay, int expectedCode, String expectedText)
      throws Exception {
    Polling.waitUntil("the relay exits", () -> !relay.process().isAlive());
    CommandProcess.Result result = relay.awaitExit();
    assertThat(result.output()).contains(expectedText);
    assertThat(result.exitCode()).as(result.output()).isEqualTo(expectedCode);
  }

  void pauseInTransaction(CommandProcess relay) throws Exception {
    Polling.waitUntil(
        "the relay is paused in a transaction",
        () -> {
          relay.pause();
          if (broker.hasOpenTransaction(name)) {
            // A commit that was already sent completes meanwhile.
            Thread.sleep(200);
            if (broker.hasOpenTransaction(name)) {
              return true;
            }
          }
          relay.resume();
          return false;
        });
  }

  /** Waits until the relay has released all history, and returns the committed records. */
  List<ConsumerRecord<String, String>> awaitRecords() throws Exception {
    try {
      Polling.waitUntil(
          "the relay has committed everything",
          () ->
              client.getConsumer(name).fetchStatus().path("lag_events").asInt(-1) == 0
                  && !broker.hasOpenTransaction(name));
    } catch (AssertionError e) {
      throw new AssertionError(e.getMessage() + "\n" + describeState(), e);
    }
    return broker.readTopic(name, "read_committed");
  }

  private String describeState() throws Exception {
    List<String> lines = new ArrayList<>();
    lines.add("consumer status: " + client.getConsumer(name).fetchStatus());
    lines.add("open transaction: " + broker.hasOpenTransaction(name));
    for (CommandProcess relay : relays) {
      lines.add("output of relay " + relay.process() + ":");
      lines.add(Files.readString(relay.outputFile()));
    }
    return String.join("\n", lines);
  }

  /**
   * Asserts that the topic has each edit once, and those of a listing in order in one partition.
   */
  void checkTopic(List<Edit> expected) throws Exception {
    List<ConsumerRecord<String, String>> records = awaitRecords();
    List<Edit> actual = new ArrayList<>();
    for (ConsumerRecord<String, String> record : records) {
      JsonNode event = ClientJson.MAPPER.readTree(record.value());
      actual.add(
          new Edit(
              record.key(),
              event.path("event_id").asText(),
              event.path("seq_no").asLong(),
              event.at("/after/price").asLong()));
    }
    EditLoad.assertSameHistories(actual, expected, Function.identity());
    assertThat(
            records.stream().map(each -> List.of(each.key(), each.partition())).distinct().count())
        .isEqualTo(records.stream().map(ConsumerRecord::key).distinct().count());
  }

  @Override
  public void close() {
    relays.forEach(CommandProcess::kill);
  }
}
