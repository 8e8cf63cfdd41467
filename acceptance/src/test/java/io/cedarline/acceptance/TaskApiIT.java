package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertError;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertFields;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.cli.Main;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The task endpoints and {@code cedarline reshard}. */
class TaskApiIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static final String TWO_SHARDS = "{\"settings\": {\"number_of_shards\": 2}}";

  private static ApiResponse send(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body);
  }

  private static String startTask(String path, String body) throws IOException {
    return assertStatus(send("POST", path, body), 200).get("task").asText();
  }

  /** Asks a node that did not start the task. */
  private static JsonNode awaitTask(String taskId) throws Exception {
    String path = "/_tasks/" + taskId + "?wait_for_completion=true&timeout=5s";
    Polling.waitUntil(
        "task " + taskId + " completes",
        () ->
            assertStatus(cluster.getNode(2).getClient().get(path), 200)
                .get("completed")
                .asBoolean());
    return cluster.getNode(2).getClient().get(path).requireSuccess();
  }

  private static int countMatches(String index, String query) throws IOException {
    return assertStatus(send("POST", "/" + index + "/_count", "{\"query\": " + query + "}"), 200)
        .get("count")
        .asInt();
  }

  private static int runReshard(StringWriter output, String index, String shardCount) {
    return Main.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(output))
        .execute(
            "reshard",
            index,
            "--shards",
            shardCount,
            "--url",
            cluster.getNode(1).getUrl().toString());
  }

  @Test
  void invalidRequestsStartNoTask() throws Exception {
    cluster.createIndex("invalid", TWO_SHARDS);

    for (String count :
        List.of("2", "6", "0", "-4", "4.5", "2048", "\"many\"", "[4]", "null", "99999999999")) {
      assertError(
          send("POST", "/invalid/_reshard", "{\"number_of_shards\": " + count + "}"),
          400,
          "illegal_argument_exception");
    }
    assertStatus(send("POST", "/invalid/_reshard", null), 400);
    assertStatus(
        send("POST", "/invalid/_reshard", "{\"number_of_shards\": 4, \"force\": true}"), 400);
    assertStatus(send("POST", "/invalid/_repair", "{\"full\": true}"), 400);
    assertStatus(send("POST", "/invalid/_rollover", "{\"conditions\": {\"max_docs\": 1}}"), 400);
    assertStatus(send("POST", "/invalid/_rollover", "{\"mappings\": 1}"), 400);
    assertStatus(send("POST", "/invalid/_rollover", "{\"settings\": []}"), 400);
    assertStatus(
        send(
            "POST",
            "/invalid/_rollover",
            "{\"mappings\": {\"properties\": {\"a\": {\"type\": \"text\", \"analyzer\":"
                + " \"none\"}}}}"),
        400);
    assertError(send("POST", "/missing/_repair", null), 404, "index_not_found_exception");
    assertError(send("GET", "/_tasks/unknown", null), 404, "resource_not_found_exception");

    assertThat(assertStatus(send("GET", "/_tasks", null), 200).findValuesAsText("index"))
        .doesNotContain("invalid");
  }

  @Test
  void reshardCommandSplitsTheIndexAndShowsProgress() throws Exception {
    cluster.createIndex("split", TWO_SHARDS);
    send("POST", "/split/_bulk?refresh=true", "{\"index\": {}}\n{\"price\": 1}\n".repeat(500))
        .requireSuccess();
    StringWriter output = new StringWriter();

    assertThat(runReshard(output, "split", "3")).isEqualTo(1);
    assertThat(output.toString()).contains("power of two");
    assertThat(runReshard(output, "split", "8")).as("%s", output).isZero();

    assertThat(output.toString()).contains("100/100", "has 8 shards");
    assertThat(assertStatus(send("GET", "/_cat/shards/split?format=json", null), 200))
        .hasSize(8 * 3);
    assertThat(
            assertStatus(send("GET", "/split/_settings", null), 200)
                .at("/split/settings/index/number_of_shards")
                .asInt())
        .isEqualTo(8);
    assertThat(countMatches("split", "{\"match_all\": {}}")).isEqualTo(500);
  }

  @Test
  void rolloverExcludesOtherChangesAndSwitchesTheAnalyzer() throws Exception {
    cluster.createIndex("rolled", TWO_SHARDS);
    send("PUT", "/rolled/_doc/1?refresh=true", "{\"title\": \"running shoes\"}").requireSuccess();
    String stemQuery = "{\"match\": {\"title\": \"run\"}}";
    assertThat(countMatches("rolled", stemQuery)).isZero();

    // The task cannot complete within the grace period of its switch.
    String taskId =
        startTask(
            "/rolled/_rollover",
            "{\"mappings\": {\"properties\": {\"title\": {\"type\": \"text\", \"analyzer\":"
                + " \"english\"}}}}");
    assertError(
        send("POST", "/rolled/_reshard", "{\"number_of_shards\": 4}"),
        409,
        "task_conflict_exception");
    JsonNode task = awaitTask(taskId);

    assertThat(task.has("error")).isFalse();
    assertFields(task.get("task"), "{\"action\": \"rollover\", \"index\": \"rolled\"}");
    assertFields(
        task.get("progress"), "{\"phase\": \"done\", \"percent\": 100, \"total_shards\": 2}");
    assertThat(countMatches("rolled", stemQuery)).isEqualTo(1);
  }

  @Test
  void failedRolloverNamesTheDocumentAndKeepsTheMappings() throws Exception {
    cluster.createIndex("aborted", TWO_SHARDS);
    send("PUT", "/aborted/_doc/shirt?refresh=true", "{\"size\": \"large\"}").requireSuccess();

    JsonNode task =
        awaitTask(
            startTask(
                "/aborted/_rollover",
                "{\"mappings\": {\"properties\": {\"size\": {\"type\": \"long\"}}}}"));

    assertThat(task.at("/error/reason").asText()).contains("shirt", "size");
    assertThat(countMatches("aborted", "{\"match\": {\"size\": \"large\"}}")).isEqualTo(1);
    assertFields(
        awaitTask(startTask("/aborted/_repair", null)).get("progress"),
        "{\"repaired\": 0, \"unresolved\": 0}");
  }

  @Test
  void updateByQueryRunsItsScriptOnceAndAnswersItsRetry() throws Exception {
    cluster.createIndex("by-query", TWO_SHARDS);
    assertStatus(send("POST", "/by-query/_bulk", "{\"index\":{}}\n{\"likes\":1}\n".repeat(5)), 200);
    FeedReader feed =
        FeedReader.createPullConsumer(cluster, "by-query", "{\"index\":\"by-query\"}");
    String path = "/by-query/_update_by_query?refresh=true&scroll_size=2&max_docs=3";
    String body = "{\"script\":\"ctx._source.likes += 1\"}";

    JsonNode original = assertStatus(sendWithKey(0, path, body), 200);

    assertFields(original, "{\"total\":3,\"updated\":3,\"batches\":2,\"failures\":[]}");
    assertThat(assertStatus(sendWithKey(1, path, body), 200)).isEqualTo(original);
    assertError(sendWithKey(1, path, "{\"doc\":{}}"), 422, "idempotency_key_reused_exception");
    assertThat(countMatches("by-query", "{\"term\":{\"likes\":2}}")).isEqualTo(3);
    assertThat(feed.awaitEvents(3)).hasSize(3);
    for (String invalid :
        List.of(
            "{}",
            "{\"doc\":{},\"query\":null}",
            "{\"script\":\"ctx.op = 'delete'\"}",
            "{\"doc\":{},\"slice\":{}}",
            "{\"doc\":{},\"query\":{\"unknown\":{}}}",
            "{\"doc\":{},\"max_docs\":0}")) {
      assertThat(assertStatus(send("POST", path, invalid), 400).has("error")).as(invalid).isTrue();
    }
    assertThat(
            assertStatus(send("POST", path, "{\"doc\":{\"likes\":\"many\"}}"), 400).get("failures"))
        .hasSize(2);
  }

  @Test
  void listWithActionsHasATaskOnlyWhileItRuns() throws Exception {
    cluster.createIndex("listed", TWO_SHARDS);
    assertStatus(send("POST", "/listed/_bulk?refresh=true", "{\"index\":{}}\n{}\n".repeat(5)), 200);
    String taskId =
        startTask(
            "/listed/_delete_by_query?wait_for_completion=false&scroll_size=1&requests_per_second=0.01",
            "{\"query\":{\"match_all\":{}}}");
    String path = "/_tasks?detailed=true&actions=*delete/byquery";

    JsonNode running = assertStatus(cluster.getNode(1).getClient().get(path), 200);
    JsonNode others = assertStatus(send("GET", "/_tasks?actions=*reindex", null), 200);
    assertStatus(
        send("POST", "/_delete_by_query/" + taskId + "/_rethrottle?requests_per_second=-1", null),
        200);
    awaitTask(taskId);

    assertThat(running.at("/nodes/cedarline/tasks").has(taskId)).as("%s", running).isTrue();
    assertThat(others.get("nodes")).isEmpty();
    assertThat(assertStatus(send("GET", path, null), 200).get("nodes")).isEmpty();
  }

  private static ApiResponse sendWithKey(int nodeIndex, String path, String body)
      throws IOException {
    return cluster
        .getNode(nodeIndex)
        .getClient()
        .send(
            "POST", path, body.getBytes(StandardCharsets.UTF_8), Map.of("Idempotency-Key", "key"));
  }
}
