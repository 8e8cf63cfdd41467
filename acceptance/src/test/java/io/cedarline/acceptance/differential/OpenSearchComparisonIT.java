package io.cedarline.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.common.json.Json;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs with {@code -Dopensearch.url=http://127.0.0.1:9200}, where it creates and deletes indices
 * named {@code cedarline-comparison-*}. {@code -Dopensearch.seeds=N} sets the number of indices.
 */
@EnabledIfSystemProperty(named = "opensearch.url", matches = ".+")
class OpenSearchComparisonIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static final int DOCUMENT_COUNT = 120;
  private static final int SEARCH_COUNT = 100;
  private static final int WRITE_COUNT = 600;

  /** With these queries, the peer's percolator disagrees with the peer's searches. */
  private static final Pattern PEER_PERCOLATOR_DEFECTS =
      Pattern.compile("phrase_prefix|\"terms\":\\{\"(object\\.)?ip");

  private final ApiClient peer =
      new ApiClient(List.of(URI.create(System.getProperty("opensearch.url"))));
  private final List<String> differences = new ArrayList<>();
  private String indexPath;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("opensearch.seeds", 12));
  }

  /** The peer has one shard, whose statistics equal those of a node that holds every shard. */
  private RandomIndex loadIndex(String suffix, RandomChoices random, int replicaCount)
      throws Exception {
    RandomIndex index = new RandomIndex(random);
    String name = "cedarline-comparison-" + suffix;
    peer.send("PUT", "/" + name, index.createDefinition(1, 0)).requireSuccess();
    indexPath = "/" + name;
    cluster.createIndex(name, index.createDefinition(random.nextInt(2, 4), replicaCount));
    for (int batch = 0; batch < 3; batch++) {
      StringBuilder bulk = new StringBuilder();
      for (int i = batch; i < DOCUMENT_COUNT; i += 3) {
        bulk.append("{\"index\":{\"_id\":\"d%d\"}}\n%s\n".formatted(i, index.createDocument()));
      }
      for (ApiClient client : List.of(peer, cluster.getClient())) {
        JsonNode response =
            client
                .send("POST", indexPath + "/_bulk?refresh=true", bulk.toString())
                .requireSuccess();
        assertThat(response.findValues("error")).isEmpty();
      }
    }
    return index;
  }

  @AfterEach
  void deleteIndex() throws IOException {
    if (indexPath != null) {
      peer.send("DELETE", indexPath, null).requireSuccess();
      cluster.getClient().send("DELETE", indexPath, null).requireSuccess();
    }
  }

  private record Responses(ApiResponse expected, ApiResponse actual) {}

  private Responses compareSearches(Object peerBody, Object body) throws IOException {
    String path = indexPath + "/_search?typed_keys=true";
    ApiResponse expected = peer.send("POST", path, peerBody.toString());
    ApiResponse actual = cluster.getClient().send("POST", path, body.toString());
    ResponseComparison.findDifference(expected, actual)
        .ifPresent(difference -> differences.add("\nDIFFERENCE " + difference + "\n  in " + body));
    return new Responses(expected, actual);
  }

  private Responses compareSearch(Object body) throws IOException {
    return compareSearches(body, body);
  }

  /**
   * The peer prunes wrongly when it sorts by a sum or a scaled_float. Every score is at least 0.
   */
  private static ObjectNode disablePruning(ObjectNode body) {
    return body.deepCopy().put("min_score", 0);
  }

  /** Each engine continues from its own sort values. */
  private void compareTwoPages(ObjectNode body) throws IOException {
    Responses first = compareSearches(disablePruning(body), body);
    List<JsonNode> expected = first.expected().parseJson().findValues("sort");
    List<JsonNode> actual = first.actual().parseJson().findValues("sort");
    if (!expected.isEmpty() && !actual.isEmpty() && !body.has("from")) {
      // Without a total, the peer skips a shard whose remaining documents lack the sort field.
      body.remove("track_total_hits");
      compareSearches(
          disablePruning(body).set("search_after", expected.getLast()),
          body.deepCopy().set("search_after", actual.getLast()));
    }
  }

  /** Without replicas, results merge across nodes, and scores are not comparable. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersRandomSearchesAlike(long seed) throws Exception {
    RandomChoices random = new RandomChoices(seed);
    boolean replicated = seed % 3 != 0;
    RandomIndex index = loadIndex(Long.toString(seed), random, replicated ? 2 : 0);
    RandomSearches searches = new RandomSearches(random, index, replicated);
    for (int i = 0; i < SEARCH_COUNT; i++) {
      for (int j = 0; replicated && j < 3; j++) {
        compareSearch(searches.createScoredSearch(DOCUMENT_COUNT));
      }
      compareSearch(searches.createAggregationSearch());
      compareTwoPages(searches.createSortedSearch());
    }
    assertThat(differences).as("in %s", index.createDefinition(1, 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void answersRandomEdgeCasesAlike(long seed) throws Exception {
    RandomChoices random = new RandomChoices(seed);
    RandomQueries queries = new RandomQueries(random, loadIndex("edges-" + seed, random, 2));
    for (int i = 0; i < SEARCH_COUNT; i++) {
      compareSearch(RandomChoices.createObject("size", 0, "query", queries.createEdgeCase()));
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void answersRandomWritesAndReadsAlike() throws Exception {
    RandomChoices random = new RandomChoices(0);
    RandomWrites writes = new RandomWrites(random, loadIndex("written", random, 2));
    for (int i = 0; i < WRITE_COUNT; i++) {
      for (RandomWrites.Request request :
          random.isOneIn(6) ? writes.createIndexAndDelete() : List.of(writes.createRequest())) {
        String path = indexPath + request.path();
        String body = Objects.toString(request.body(), null);
        ResponseComparison.findDifference(
                peer.send(request.method(), path, body),
                cluster.getClient().send(request.method(), path, body))
            .ifPresent(
                difference -> differences.add("\nDIFFERENCE " + difference + "\n  in " + request));
      }
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void appliesScriptsAlike() throws Exception {
    String definition = "{\"mappings\":{\"dynamic\":false}}";
    indexPath = "/cedarline-comparison-scripts";
    peer.send("PUT", indexPath, definition).requireSuccess();
    cluster.createIndex(indexPath.substring(1), definition);
    ObjectNode document = RandomChoices.createObject();
    StringBuilder source = new StringBuilder();
    StringBuilder peerSource = new StringBuilder();
    for (Object value : List.of(20, -3, 19.99, 9007199254740993L)) {
      for (String statement : List.of("$ += %s;", "$ -= %s;", "$ = $ + %s;", "$ = $ - %s;")) {
        for (String operand : List.of("7", "3L", "0.5", "1e7", "params.whole", "params.fraction")) {
          String field = "f" + document.size();
          document.putPOJO(field, value);
          source.append(statement.formatted(operand).replace("$", "ctx._source." + field));
          peerSource.append(
              createExactStatement(statement, operand).replace("$", "ctx._source." + field));
        }
      }
    }
    ObjectNode update = RandomChoices.createObject("upsert", document, "_source", true);
    update
        .putObject("script")
        .put("source", source.toString())
        .putObject("params")
        .put("whole", -2)
        .put("fraction", 1.75);
    ObjectNode peerUpdate = update.deepCopy();
    peerUpdate.withObjectProperty("script").put("source", peerSource.toString());
    for (String result : List.of("created", "updated", "updated")) {
      JsonNode expected =
          peer.send("POST", indexPath + "/_update/a", peerUpdate.toString()).requireSuccess();
      JsonNode actual =
          cluster
              .getClient()
              .send("POST", indexPath + "/_update/a", update.toString())
              .requireSuccess();
      assertThat(actual.path("result").asText()).isEqualTo(result);
      assertThat(actual.at("/get/_source").properties())
          .hasSize(document.size())
          .containsExactlyInAnyOrderElementsOf(expected.at("/get/_source").properties());
    }
  }

  /** Painless computes {@code +=} of a double in doubles, and casts that to the stored type. */
  private static String createExactStatement(String statement, String operand) {
    if (statement.startsWith("$ = ")) {
      return statement.formatted(operand);
    }
    return switch (operand) {
      case "0.5", "params.fraction" -> "$ = $ %s %s;".formatted(statement.charAt(2), operand);
      case "1e7" -> statement.formatted("10000000");
      default -> statement.formatted(operand);
    };
  }

  @Test
  void answersListedSearchesAlike() throws Exception {
    loadIndex("listed", new RandomChoices(0), 2);
    for (String body : Files.readAllLines(Path.of("src/test/resources/compared-searches.ndjson"))) {
      compareSearch(body);
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void updatesAndDeletesByQueryAlike() throws Exception {
    RandomChoices random = new RandomChoices(0);
    RandomQueries queries = new RandomQueries(random, loadIndex("by-query", random, 2));
    for (int i = 0; i < 12; i++) {
      boolean deletes = i >= 9;
      ObjectNode body = RandomChoices.createObject("query", queries.createQuery(1));
      if (!deletes) {
        body.put("script", "ctx._source.round = " + i);
      }
      String path =
          indexPath
              + (deletes ? "/_delete_by_query" : "/_update_by_query")
              + "?refresh=true&scroll_size=25";
      ResponseComparison.findDifference(
              peer.send("POST", path, body.toString()),
              cluster.getClient().send("POST", path, body.toString()))
          .ifPresent(
              difference -> differences.add("\nDIFFERENCE " + difference + "\n  in " + body));
      compareSearch(
          RandomChoices.createObject("size", DOCUMENT_COUNT, "sort", "_id", "version", true));
    }
    assertThat(differences).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void percolatesRandomDocumentsAlike(long seed) throws Exception {
    RandomChoices random = new RandomChoices(seed);
    RandomIndex index = loadIndex("percolate-" + seed, random, 0);
    RandomQueries queries = new RandomQueries(random, index);
    for (ApiClient client : List.of(peer, cluster.getClient())) {
      client
          .send(
              "PUT",
              indexPath + "/_mapping",
              "{\"properties\":{\"query\":{\"type\":\"percolator\"}}}")
          .requireSuccess();
    }
    List<String> items = new ArrayList<>();
    for (int i = 0; i < 3 * SEARCH_COUNT; i++) {
      ObjectNode query = queries.createQuery(random.nextInt(0, 2));
      items.add(
          "{\"index\":{\"_id\":\"q%d\"}}\n{\"query\":%s,\"comparable\":%b}\n"
              .formatted(i, query, !PEER_PERCOLATOR_DEFECTS.matcher(query.toString()).find()));
    }
    List<String> savedItems = saveQueries(cluster.getClient(), items);
    assertThat(savedItems).hasSizeGreaterThan(items.size() / 2);
    compareSlotsWithSearches(savedItems);
    assertThat(saveQueries(peer, savedItems)).isEqualTo(savedItems);
    for (int i = 0; i < 10; i++) {
      Responses responses =
          compareSearch(
              """
              {"size":1000,"sort":"_id",
               "query":{"bool":{"filter":[{"term":{"comparable":true}},{"percolate":{"field":"query","documents":%s}}]}}}
              """
                  .formatted(random.createList(1, 6, index::createDocument)));
      assertThat(responses.actual().requireSuccess().at("/hits/hits")).isNotEmpty();
    }
    assertThat(differences).isEmpty();
  }

  /** Returns the bulk {@code items} that use nothing that docs/saved-searches.md excludes. */
  private List<String> saveQueries(ApiClient client, List<String> items) throws IOException {
    JsonNode results =
        client
            .send("POST", indexPath + "/_bulk?refresh=true", String.join("", items))
            .requireSuccess()
            .path("items");
    assertThat(results.findValues("error"))
        .allMatch(
            error -> error.path("reason").asText().contains("a saved query does not support"));
    return IntStream.range(0, items.size())
        .filter(i -> results.get(i).findValue("error") == null)
        .mapToObj(items::get)
        .toList();
  }

  /**
   * Percolates the indexed documents. Each saved query must match those that the peer finds with
   * it.
   */
  private void compareSlotsWithSearches(List<String> savedItems) throws IOException {
    String search = "{\"size\":1000,\"sort\":\"_id\",\"_source\":%b,\"query\":%s}";
    String path = indexPath + "/_search";
    JsonNode documents =
        peer.send("POST", path, search.formatted(true, "{\"match_all\":{}}")).requireSuccess();
    List<String> ids = documents.findValuesAsText("_id");
    String percolate =
        "{\"percolate\":{\"field\":\"query\",\"documents\":"
            + documents.findValues("_source")
            + "}}";
    Map<String, List<String>> matchesByQueryId = new HashMap<>();
    for (JsonNode hit :
        cluster
            .getClient()
            .send("POST", path, search.formatted(false, percolate))
            .requireSuccess()
            .at("/hits/hits")) {
      matchesByQueryId.put(
          hit.path("_id").asText(),
          hit.at("/fields/_percolator_document_slot")
              .valueStream()
              .map(slot -> ids.get(slot.asInt()))
              .toList());
    }
    for (String item : savedItems) {
      JsonNode lines = Json.MAPPER.readTree(item.lines().toList().toString());
      JsonNode expected =
          peer.send("POST", path, search.formatted(false, lines.at("/1/query"))).requireSuccess();
      assertThat(matchesByQueryId.getOrDefault(lines.at("/0/index/_id").asText(), List.of()))
          .as("%s", item)
          .isEqualTo(expected.findValuesAsText("_id"));
    }
  }
}
