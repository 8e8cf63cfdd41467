package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Refresh;
import io.cedarline.client.Write;
import io.cedarline.client.WriteResult;
import io.cedarline.example.SavedSearchAlerts;
import io.cedarline.launcher.ManagedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.JsonData;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.query_dsl.PercolateQuery;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Saved searches through the official client, and the example that writes their alerts. */
class SavedSearchAlertsIT {
  /** A listing, or a saved search for the same {@code word} at up to {@code price}. */
  private record Item(String word, int price) {
    boolean matches(Item listing) {
      return word.equals(listing.word) && listing.price <= price;
    }
  }

  private static final List<String> WORDS = List.of("lamp", "sofa", "bike");
  private static final Item ABSENT = new Item("", 0);

  /** More saved searches match it than fit one of the example's pages of hits. */
  private static final Item POPULAR = new Item("phone", 1);

  private static final List<Item> SEARCHES =
      IntStream.range(0, 5100)
          .mapToObj(i -> i < 30 ? new Item(WORDS.get(i % 3), 10 * i) : POPULAR)
          .toList();

  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @TempDir Path directory;

  private final CedarlineClient client = CedarlineClient.create(EditLoad.getUrls(cluster));
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<String, Item> listings = new HashMap<>();
  private final List<String> expectedAlerts = new ArrayList<>();

  @Test
  void writesEachAlertOnceThroughKillsAFailoverASplitAndARestore() throws Exception {
    try (OpenSearchTransport transport =
        ApacheHttpClient5TransportBuilder.builder(
                EditLoad.getUrls(cluster).stream().map(HttpHost::create).toArray(HttpHost[]::new))
            .setMapper(new JacksonJsonpMapper())
            .build()) {
      OpenSearchClient officialClient = new OpenSearchClient(transport);
      createIndices(officialClient);
      for (int round = 0; round < 2; round++) {
        client.write(replaceListing("popular" + round, POPULAR));
        editListings();
        try (CommandProcess example = startExample()) {
          ClientIT.killInTransaction(example, directory.resolve("alerts.db"), this::editListings);
        }
      }
      try (CommandProcess _ = startExample()) {
        ManagedProcess leader = cluster.awaitLeader("saved", 0);
        leader.kill();
        editListings();
        assertSlots(officialClient);
        cluster.restart(List.of(leader));
        cluster.awaitGreen();
        String task =
            sendRequest("POST", "/saved/_reshard", "{'number_of_shards':4}").path("task").asText();
        waitUntil(
            "the split has ended",
            () -> {
              editListings();
              assertSlots(officialClient);
              return sendRequest("GET", "/_tasks/" + task, "").path("completed").asBoolean();
            });
        awaitExpectedAlerts();
      }

      sendRequest("DELETE", "/_feed/alerts", "");
      sendRequest("DELETE", "/listings", "");
      cluster.runCommand(directory, "backup", directory.resolve("backup").toString());
      sendRequest("DELETE", "/saved", "");
      cluster.runCommand(directory, "restore", directory.resolve("backup").toString());
      sendRequest("POST", "/saved/_refresh", "");
      assertSlots(officialClient);
    }
  }

  private void createIndices(OpenSearchClient officialClient) throws Exception {
    officialClient
        .indices()
        .create(
            index ->
                index
                    .index("saved")
                    .settings(settings -> settings.numberOfShards(2))
                    .mappings(
                        mappings ->
                            mappings
                                .properties("query", field -> field.percolator(type -> type))
                                .properties("title", field -> field.text(type -> type))
                                .properties("price", field -> field.long_(type -> type))));
    cluster.createIndex("listings", "{\"settings\":{\"number_of_shards\":2}}");
    sendRequest("PUT", "/_feed/alerts", "{'index':'listings','include_before':true}");
    List<Write> writes = new ArrayList<>();
    for (Item search : SEARCHES) {
      String source =
          """
          {"query":{"bool":{"must":{"match":{"title":"%s"}},"filter":{"range":{"price":{"lte":%d}}}}}}
          """
              .formatted(search.word, search.price);
      writes.add(Write.index("saved", "s" + writes.size(), source));
    }
    assertThat(client.writeBulk(writes, Refresh.IMMEDIATE))
        .hasOnlyElementsOfType(WriteResult.Saved.class);
  }

  private static JsonNode sendRequest(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body.replace('\'', '"')).requireSuccess();
  }

  private static void assertSlots(OpenSearchClient officialClient) throws IOException {
    PercolateQuery query =
        new PercolateQuery.Builder()
            .field("query")
            .documents(
                JsonData.of(Map.of("title", "Brass lamp", "price", 240)),
                JsonData.of(Map.of("title", "Bike lamp", "price", 265)))
            .build();
    assertThat(
            officialClient
                .search(search -> search.index("saved").query(query.toQuery()), JsonNode.class)
                .hits()
                .hits())
        .map(hit -> hit.id() + hit.fields().get("_percolator_document_slot"))
        .containsExactlyInAnyOrder("s24[0]", "s27[0,1]", "s29[1]");
  }

  private void editListings() throws IOException {
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      Item listing = new Item(WORDS.get(random.nextInt(3)), 25 * random.nextInt(13));
      writes.add(
          replaceListing("l" + random.nextInt(15), random.nextInt(8) == 0 ? ABSENT : listing));
    }
    assertThat(client.writeBulk(writes)).hasOnlyElementsOfType(WriteResult.Success.class);
  }

  /** Applies the change to the model, and returns its write. */
  private Write replaceListing(String id, Item after) {
    Item before = listings.getOrDefault(id, ABSENT);
    listings.put(id, after);
    for (int i = 0; i < SEARCHES.size(); i++) {
      boolean matchedBefore = SEARCHES.get(i).matches(before);
      if (SEARCHES.get(i).matches(after) && (!matchedBefore || after.price < before.price)) {
        String reason = matchedBefore ? "price_drop" : "new_match";
        expectedAlerts.add("s%d %s %s %d".formatted(i, id, reason, after.price));
      }
    }
    return after.equals(ABSENT)
        ? Write.delete("listings", id)
        : Write.index(
            "listings",
            id,
            "{\"title\":\"Old %s\",\"price\":%d}".formatted(after.word, after.price));
  }

  private String getJdbcUrl() {
    return "jdbc:sqlite:" + directory.resolve("alerts.db") + "?busy_timeout=60000";
  }

  private CommandProcess startExample() throws Exception {
    return CommandProcess.start(
        directory,
        SavedSearchAlerts.class.getName(),
        List.of(EditLoad.joinUrls(cluster), "alerts", "saved", getJdbcUrl()));
  }

  private void awaitExpectedAlerts() throws Exception {
    waitUntil(
        "the consumer has committed everything",
        () -> client.getConsumer("alerts").fetchStatus().path("lag_events").asInt(-1) == 0);
    assertThat(expectedAlerts).anyMatch(alert -> alert.contains("price_drop"));
    assertThat(readAlerts().stream().sorted().toList())
        .isEqualTo(expectedAlerts.stream().sorted().toList());
  }

  private List<String> readAlerts() throws SQLException {
    List<String> alerts = new ArrayList<>();
    try (Connection database = DriverManager.getConnection(getJdbcUrl());
        Statement statement = database.createStatement()) {
      ResultSet row =
          statement.executeQuery(
              "SELECT concat_ws(' ', search_id, listing_id, reason, price) FROM alerts");
      while (row.next()) {
        alerts.add(row.getString(1));
      }
    }
    return alerts;
  }
}
