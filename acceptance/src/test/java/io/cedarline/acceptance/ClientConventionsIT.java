package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertError;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertFields;
import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that applications, scripts and older client libraries send by habit. */
class ClientConventionsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static ApiResponse send(String method, String path, String body) throws IOException {
    return cluster.getNode(0).getClient().send(method, path, body.replace('\'', '"'));
  }

  private static ApiResponse get(String path) throws IOException {
    return send("GET", path, "");
  }

  @BeforeAll
  static void createIndices() throws Exception {
    cluster.createIndex(
        "shop", "{\"settings\": {\"number_of_replicas\": 0}, \"aliases\": {\"live\": {}}}");
    assertStatus(send("PUT", "/shop/_create/1?op_type=create&refresh", "{'brand': 'a'}"), 201);
  }

  @Test
  void requireAliasRefusesAnIndexAndCreatesNone() throws IOException {
    assertError(
        send("PUT", "/shop/_doc/2?require_alias=true", "{}"), 404, "index_not_found_exception");
    assertError(send("PUT", "/typo/_doc/2?require_alias", "{}"), 404, "index_not_found_exception");
    String bulk =
        """
        {'index': {'_index': 'live', '_id': '3'}}
        {}
        {'index': {'_index': 'shop', '_id': '4'}}
        {}
        {'index': {'_index': 'shop', '_id': '5', 'require_alias': false}}
        {}
        {'delete': {'_index': 'shop', '_id': '5'}}
        """;

    JsonNode response = assertStatus(send("POST", "/_bulk?require_alias=true", bulk), 200);

    assertThat(response.findValuesAsText("status")).containsExactly("201", "404", "201", "200");
    assertStatus(get("/typo"), 404);
    assertStatus(get("/shop/_doc/2"), 404);
    assertStatus(get("/shop/_doc/4"), 404);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/shop/_search?max_concurrent_shard_requests=5&batched_reduce_size=512&pre_filter_shard_size=1",
        "/shop/_search?ignore_throttled=true&ccs_minimize_roundtrips=true&expand_wildcards=hidden,open&human",
        "/shop/_mapping?local=false&master_timeout=30s",
        "/_alias/live?local=true",
        "/_cluster/health?local=true&wait_for_events=languid&expand_wildcards=all"
      })
  void acceptsParametersThatCannotChangeTheAnswer(String path) throws IOException {
    String plainPath = path.substring(0, path.indexOf('?'));
    String filter = "filter_path=-took,-hits,-*shards*";
    assertThat(assertStatus(get(path + "&" + filter), 200))
        .isEqualTo(assertStatus(get(plainPath + "?" + filter), 200));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "batched_reduce_size=many",
        "expand_wildcards=closed",
        "human=yes",
        "ignore_throttled=1"
      })
  void refusesInvalidValueOfSuchParameter(String parameter) throws IOException {
    assertThat(assertStatus(get("/shop/_search?" + parameter), 400).at("/error/reason").asText())
        .contains(parameter.substring(0, parameter.indexOf('=')));
  }

  @Test
  void errorTraceAddsTheStackTrace() throws IOException {
    assertThat(assertStatus(get("/absent?error_trace"), 404).at("/error/stack_trace").asText())
        .contains("no such index [absent]", "io.cedarline.");
    assertThat(assertStatus(get("/absent"), 404).path("error").has("stack_trace")).isFalse();
  }

  @Test
  void flushReportsEveryReplica() throws IOException {
    assertFields(
        assertStatus(send("POST", "/shop/_flush?force=true&wait_if_ongoing=true", ""), 200)
            .path("_shards"),
        "{\"total\": 1, \"successful\": 1, \"failed\": 0}");
  }

  @Test
  void catTablesTakeShortColumnNamesAndFilters() throws IOException {
    assertThat(get("/_cat/aliases/li*?format=json&h=a,i").parseJson())
        .hasToString("[{\"a\":\"live\",\"i\":\"shop\"}]");
    assertThat(get("/_cat/indices/shop?format=json&h=i,p&s=dc&health=green").parseJson())
        .hasToString("[{\"i\":\"shop\",\"p\":\"1\"}]");
    assertThat(assertStatus(get("/_cat/indices?format=json&health=red"), 200)).isEmpty();
  }

  @Test
  void taskRequestCanWaitForCompletion() throws Exception {
    cluster.createIndex("split", "{\"settings\": {\"number_of_replicas\": 0}}");

    JsonNode task =
        assertStatus(
            send(
                "POST",
                "/split/_reshard?wait_for_completion=true&timeout=2m",
                "{'number_of_shards': 2}"),
            200);

    assertFields(task, "{\"completed\": true}");
    assertThat(assertStatus(get("/_cat/shards/split?format=json"), 200)).hasSize(2);
    assertStatus(
        send("DELETE", "/split?expand_wildcards=open,closed&allow_no_indices=true", ""), 200);
  }
}
