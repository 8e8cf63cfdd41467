package io.cedarline.acceptance.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.acceptance.client.EditLoad.Edit;
import io.cedarline.acceptance.fixture.CommandProcess;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.CedarlineClient;
import io.cedarline.client.Document;
import io.cedarline.client.IdempotencyKeys;
import io.cedarline.client.Refresh;
import io.cedarline.client.SearchResult;
import io.cedarline.client.Write;
import io.cedarline.client.WriteException;
import io.cedarline.client.WriteResult;
import io.cedarline.client.feed.FeedEvent;
import io.cedarline.client.feed.FeedPage;
import io.cedarline.client.feed.ReadOptions;
import io.cedarline.client.http.ApiException;
import io.cedarline.example.PriceHistory;
import io.cedarline.launcher.ManagedProcess;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IORunnable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client and its worked example. */
class ClientIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @TempDir Path directory;

  @Test
  void writesGetsAndSearches() throws Exception {
    CedarlineClient client = EditLoad.prepareIndex(cluster, "basics");
    Write lamp =
        Write.index("basics", "L1", "{\n  \"title\": \"desk lamp\",\n  \"price\": 18.50\n}");
    WriteResult.Saved saved = (WriteResult.Saved) client.write(lamp, Refresh.IMMEDIATE);
    assertThat(client.write(lamp)).isEqualTo(saved);
    Document document = client.getDocument("basics", "L1").orElseThrow();
    assertThat(document.source().path("price").asText()).isEqualTo("18.50");
    assertThat(client.search("basics", "{\"query\":{\"match\":{\"title\":\"lamp\"}}}").getHits())
        .extracting(SearchResult.Hit::id)
        .containsExactly("L1");

    Write anonymous = Write.create("basics", "{\"price\":1}");
    Write conditional =
        Write.update("basics", "L1", "{\"price\":9}").withExpectedSeqNo(document.seqNo());
    List<WriteResult> results =
        client.writeBulk(
            List.of(
                conditional,
                conditional.withKey(IdempotencyKeys.generateKey()),
                Write.index("basics", "L2", "{\"price\":\"free\"}"),
                Write.delete("basics", "L3"),
                anonymous,
                anonymous));
    assertThat(results)
        .map(result -> result.getClass().getSimpleName())
        .containsExactly("Saved", "Rejected", "Rejected", "Unchanged", "Saved", "Saved");
    assertThat(client.write(anonymous)).isEqualTo(results.get(4)).isEqualTo(results.get(5));
    assertThat(client.getDocument("basics", "L2")).isEmpty();
    assertThatThrownBy(() -> client.getDocument("absent", "L1"))
        .isInstanceOfSatisfying(
            ApiException.class,
            e -> assertThat(e.getErrorType()).isEqualTo("index_not_found_exception"));

    List<FeedEvent> events = new ArrayList<>();
    for (int slice = 0; slice < 3; slice++) {
      FeedPage page =
          client.getConsumer("basics").readPage(null, ReadOptions.DEFAULT.withSlice(slice, 3));
      events.addAll(page.events());
    }
    assertThat(events)
        .map(event -> event.parseJson().path("idempotency_key").asText())
        .containsExactlyInAnyOrder(lamp.getKey(), conditional.getKey(), anonymous.getKey());
  }

  @ParameterizedTest
  @ValueSource(strings = {"a/b?c#d%20 +", "..", "line\nbreak\"", "自転車🚲"})
  void treatsIdsAsText(String id) throws Exception {
    CedarlineClient client = CedarlineClient.create(EditLoad.getUrls(cluster));
    client.write(Write.index("ids", id, "{\"length\":" + id.length() + "}"));
    assertThat(client.getDocument("ids", id).orElseThrow().source().path("length").asInt())
        .isEqualTo(id.length());
  }

  @Test
  void reportsAnExpiredKeyAsAnUnknownOutcome() throws Exception {
    CedarlineClient client = EditLoad.prepareIndex(cluster, "expired");
    String key = IdempotencyKeys.deriveKey(Instant.now().minus(Duration.ofDays(30)), "edit-1");
    assertThatThrownBy(() -> client.write(Write.index("expired", "L1", "{}").withKey(key)))
        .isInstanceOfSatisfying(
            WriteException.class,
            e -> assertThat(e.getFailure()).isInstanceOf(WriteResult.Unknown.class));
    assertThat(client.getDocument("expired", "L1")).isEmpty();
  }

  @Test
  void theExampleStoresEachEditOnceThroughKillsAndASplit() throws Exception {
    CedarlineClient client = EditLoad.prepareIndex(cluster, "prices");
    String jdbcUrl = "jdbc:sqlite:" + directory.resolve("prices.db") + "?busy_timeout=60000";
    try (EditLoad load = new EditLoad(client, "prices")) {
      for (int round = 0; round < 3; round++) {
        try (CommandProcess example = startExample(jdbcUrl)) {
          awaitMoreRows(jdbcUrl);
          killInTransaction(example, directory.resolve("prices.db"), () -> {});
        }
      }
      try (CommandProcess first = startExample(jdbcUrl);
          CommandProcess second = startExample(jdbcUrl)) {
        Polling.waitUntil(
            "one process is fenced",
            () -> !first.process().isAlive() || !second.process().isAlive());
        assertThat((first.process().isAlive() ? second : first).awaitExit().output())
            .contains("another process has moved the cursor");
      }
      try (CommandProcess _ = startExample(jdbcUrl)) {
        injectNodeFaults(client, load);
        List<Edit> edits = load.stopAndGetEdits();
        Polling.waitUntil(
            "the consumer has committed everything",
            () -> client.getConsumer("prices").fetchStatus().path("lag_events").asInt(-1) == 0);
        EditLoad.assertSameHistories(
            readRows(jdbcUrl), edits, edit -> List.of(edit.seqNo(), edit.price()));
      }
    }
  }

  private static void injectNodeFaults(CedarlineClient client, EditLoad load) throws Exception {
    ManagedProcess leader = cluster.awaitLeader("prices", 0);
    leader.kill();
    load.awaitMoreEdits(300);
    cluster.restart(List.of(leader));
    cluster.awaitGreen();
    client
        .getApiClient()
        .send("POST", "/prices/_reshard", "{\"number_of_shards\":4}")
        .checkSuccess();
    load.awaitMoreEdits(300);
    leader = cluster.awaitLeader("prices", 1);
    leader.pause();
    load.awaitMoreEdits(300);
    leader.resume();
    load.awaitMoreEdits(300);
  }

  private CommandProcess startExample(String jdbcUrl) throws Exception {
    return CommandProcess.start(
        directory,
        PriceHistory.class.getName(),
        List.of(EditLoad.joinUrls(cluster), "prices", jdbcUrl));
  }

  /** SQLite's rollback journal exists exactly while a transaction has uncommitted changes. */
  static void killInTransaction(CommandProcess example, Path database, IORunnable load)
      throws Exception {
    Polling.waitUntil(
        "the example is paused in a transaction",
        () -> {
          load.run();
          example.pause();
          if (Path.of(database + "-journal").toFile().exists()) {
            return true;
          }
          example.resume();
          return false;
        });
    example.kill();
  }

  private static void awaitMoreRows(String jdbcUrl) throws Exception {
    int initialCount = readRows(jdbcUrl).size();
    Polling.waitUntil("the table grows", () -> readRows(jdbcUrl).size() > initialCount);
  }

  private static List<Edit> readRows(String jdbcUrl) throws SQLException {
    List<Edit> rows = new ArrayList<>();
    try (Connection database = DriverManager.getConnection(jdbcUrl);
        Statement statement = database.createStatement()) {
      if (database.getMetaData().getTables(null, null, "price_history", null).next()) {
        ResultSet row = statement.executeQuery("SELECT * FROM price_history ORDER BY rowid");
        while (row.next()) {
          rows.add(new Edit(row.getString(1), "", row.getLong(2), row.getLong(3)));
        }
      }
    }
    return rows;
  }
}
