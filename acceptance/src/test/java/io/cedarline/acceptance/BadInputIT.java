package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.common.index.Limits;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bad input gets a 4xx that names the cause, logs no event, and stops no replica. */
class BadInputIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static long nextSequence;

  @BeforeAll
  static void createIndex() throws Exception {
    cluster.createIndex(
        "items",
        """
        {"settings":{"number_of_shards":1,"number_of_replicas":0},
         "mappings":{"properties":{"price":{"type":"integer"},"tag":{"type":"keyword"}}}}
        """);
  }

  /** Sequence numbers count events, so a gap shows that a refused write was logged as one. */
  @AfterEach
  void checkThatNothingWasWritten() throws IOException {
    JsonNode result =
        cluster.getClient().send("POST", "/items/_doc?refresh", "{}").requireSuccess();
    long expectedSequence = nextSequence;
    nextSequence = result.get("_seq_no").asLong() + 1;
    assertThat(nextSequence - 1).isEqualTo(expectedSequence);
  }

  private static void assertRefused(ApiResponse response, int status, String cause) {
    assertThat(assertStatus(response, status).at("/error/reason").asText()).contains(cause);
  }

  private static ApiResponse putDocument(String id, byte[] body) throws IOException {
    return cluster.getClient().send("PUT", "/items/_doc/" + id, body, Map.of());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PUT  | /items/_doc/1                 | {"price":                       | failed to parse
          PUT  | /items/_doc/1                 | [1]                             | JSON object
          PUT  | /items/_doc/1                 | {} {}                           | failed to parse
          PUT  | /items/_doc/1                 | {"a":1,"a":2}                   | Duplicate field
          PUT  | /items/_doc/1                 | {"price":"cheap"}               | [price]
          PUT  | /items/_doc/1                 | {"price":1e999999999}           | [price]
          PUT  | /items/_doc/1                 | {"price":{"a":1}}               | [price]
          PUT  | /items/_doc/1                 |                                 | body is required
          PUT  | /items/_doc/1?routing=a       | {}                              | [routing]
          PUT  | /items/_doc/1?refresh=soon    | {}                              | [refresh]
          PUT  | /items/_doc/1?timeout=5       | {}                              | [timeout]
          PUT  | /items/_doc/1?if_seq_no=1     | {}                              | [if_primary_term]
          PUT  | /Items/_doc/1                 | {}                              | lowercase
          POST | /items/_update/1              | {"script":"x"}                  | script
          POST | /items/_update/1              | {"upsert":{}}                   | doc is missing
          POST | /items/_update/1              | {"doc":[]}                      | [doc]
          POST | /items/_update/1              | {"doc":{},"upsert":{"tag":{}}}  | [tag]
          POST | /items/_bulk                  | {"upsert":{}}                   | action line [1]
          POST | /items/_mget                  | {"docs":[{}]}                   | id is missing
          PUT  | /other                        | {"settings":{"shards":2}}       | shards
          PUT  | /other                        | {"mapping":{}}                  | mapping
          PUT  | /items/_mapping               | {"properties":{"a":{"type":"x"}}} | [x]
          GET  | /_cat/shards?h=color          |                                 | [color]
          GET  | /_nodes/stats                 |                                 | [stats]
          """)
  void namesTheCause(String method, String path, String body, String cause) throws IOException {
    assertRefused(cluster.getClient().send(method, path, body), 400, cause);
  }

  @Test
  void enforcesTheDocumentedLimits() throws IOException {
    byte[] empty = "{}".getBytes(UTF_8);
    assertRefused(putDocument("x".repeat(Limits.MAX_ID_BYTES + 1), empty), 400, "512");
    Map<String, String> longKey = Map.of("Idempotency-Key", "k".repeat(256));
    assertRefused(cluster.getClient().send("PUT", "/items/_doc/1", empty, longKey), 400, "255");
    String deep = "{\"a\":" + "[".repeat(100_000) + "]".repeat(100_000) + "}";
    assertRefused(putDocument("1", deep.getBytes(UTF_8)), 400, "depth");
    String large = "{\"a\":\"" + "x".repeat(Limits.MAX_DOCUMENT_BYTES) + "\"}";
    assertRefused(putDocument("1", large.getBytes(UTF_8)), 413, "" + Limits.MAX_DOCUMENT_BYTES);
    String longTerm = "{\"tag\":\"" + "x".repeat(40_000) + "\"}";
    assertRefused(putDocument("1", longTerm.getBytes(UTF_8)), 400, "tag");
  }

  @Test
  void refusesOtherEncodingsThanUtf8() throws IOException {
    for (Charset charset : List.of(ISO_8859_1, UTF_16, UTF_16LE)) {
      assertRefused(putDocument("1", "{\"tag\":\"é\"}".getBytes(charset)), 400, "UTF-8");
    }
    assertRefused(putDocument("1", "{}".getBytes(UTF_16LE)), 400, "UTF-8");
    assertRefused(putDocument("1", "\ufeff\ufeff{}".getBytes(UTF_8)), 400, "UTF-8");
  }

  @Test
  void aBadBulkItemFailsAloneInAFileFromWindows() throws IOException {
    String lines =
        """
        {"index":{"_id":"good1"}}
        {"price":1}

        {"index":{"_id":"bad1"}}
        {"price":"cheap"}
        {"index":{"_id":"bad2"}}
        {"price":
        {"index":{"_id":"bad3","routing":"a"}}
        {}
        {"index":{"_id":"bad4","_index":"Upper"}}
        {}
        {"index":{"_id":""}}
        {}
        {"delete":{}}
        {"index":{"_id":"good2"}}
        {"price":2}\
        """;
    String body = "\ufeff" + lines.replace("\n", "\r\n");
    JsonNode result = assertStatus(cluster.getClient().send("POST", "/items/_bulk", body), 200);
    assertThat(result.findValuesAsText("status"))
        .containsExactly("201", "400", "400", "400", "400", "400", "400", "201");
    assertThat(cluster.getClient().get("/items/_source/good1").getText())
        .isEqualTo("{\"price\":1}");
    nextSequence += 2;
  }

  @Test
  void aBulkWithOnlyBadItemsStillAnswersPerItem() throws IOException {
    ApiResponse response = cluster.getClient().send("POST", "/_bulk", "{\"delete\":{\"_id\":1}}\n");
    assertThat(assertStatus(response, 200).at("/items/0/delete/error/reason").asText())
        .contains("index is missing");
  }
}
