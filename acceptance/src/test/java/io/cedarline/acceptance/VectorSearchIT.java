package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.FeedReader;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.launcher.ManagedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.opensearch._types.query_dsl.Query;
import org.opensearch.client.opensearch.core.search.Hit;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/**
 * Listing {@code n} has the vector {@code [n, 0]}, and every tenth is a lamp. JSON has single
 * quotes.
 */
class VectorSearchIT {
  private static final int LISTING_COUNT = 5000;

  /** It finds 101, 102, 100, 103 and 99, in this order. */
  private static final String KNN = "{'knn':{'embedding':{'vector':[101.25,0],'k':5}}}";

  /** Its first subquery ranks 200 before 100. */
  private static final String HYBRID_QUERIES =
      "'queries':[{'match':{'title':'brass'}}," + KNN + "]";

  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static OpenSearchTransport transport;
  private static OpenSearchClient client;

  @BeforeAll
  static void loadListings() throws Exception {
    transport =
        ApacheHttpClient5TransportBuilder.builder(HttpHost.create(cluster.getNode(0).getUrl()))
            .setMapper(new JacksonJsonpMapper())
            .build();
    client = new OpenSearchClient(transport);
    client
        .indices()
        .create(
            index ->
                index
                    .index("listings")
                    .settings(settings -> settings.numberOfShards(2).knn(true))
                    .mappings(
                        mappings ->
                            mappings
                                .properties("category", field -> field.keyword(keyword -> keyword))
                                .properties("offers", field -> field.nested(nested -> nested))
                                .properties(
                                    "embedding",
                                    field ->
                                        field.knnVector(
                                            vector ->
                                                vector
                                                    .dimension(2)
                                                    .method(
                                                        method ->
                                                            method
                                                                .name("hnsw")
                                                                .engine("lucene"))))));
    cluster.awaitGreen();
    sendRequest(
        "PUT",
        "/_feed/prices",
        "{'index':'listings','include_before':true,'_source':{'includes':['price','embedding'],'excludes':['embed*']}}");
    sendRequest("PUT", "/listings/_settings", "{'requests.cache.maintenance':'always'}");
    StringBuilder bulk = new StringBuilder();
    for (int i = 0; i < LISTING_COUNT; i++) {
      bulk.append(
          "{'index':{'_id':'%1$d'}}\n{'embedding':[%1$d,0],'price':%1$d,'offers':[{'amount':%1$d}],'category':'%2$s','title':'%3$s'}\n"
              .formatted(
                  i,
                  i % 10 == 0 ? "lamp" : "sofa",
                  Map.of(100, "old brass lamp", 200, "brass").getOrDefault(i, "other")));
    }
    assertThat(
            sendRequest("POST", "/listings/_bulk?refresh=true&timeout=50s", bulk.toString())
                .findValues("error"))
        .isEmpty();
  }

  @AfterAll
  static void closeTransport() throws IOException {
    transport.close();
  }

  private static JsonNode sendRequest(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body.replace('\'', '"')).requireSuccess();
  }

  private static String expandBody(String body) {
    return "{"
        + body.replace("KNN", KNN).replace("QUERIES", HYBRID_QUERIES).replace('\'', '"')
        + "}";
  }

  private static JsonNode searchListings(String body) throws IOException {
    return sendRequest("POST", "/listings/_search", expandBody(body));
  }

  private static List<Hit<JsonNode>> findHits(Query query) throws IOException {
    return client
        .search(search -> search.index("listings").query(query), JsonNode.class)
        .hits()
        .hits();
  }

  @Test
  void theOfficialClientFindsFilteredNeighborsAndFusesRanks() throws IOException {
    Query lamps =
        Query.of(
            query ->
                query.term(
                    term -> term.field("category").value(value -> value.stringValue("lamp"))));
    Query similar =
        Query.of(
            query -> query.knn(knn -> knn.field("embedding").vector(101f, 0f).k(3).filter(lamps)));
    Query brass =
        Query.of(
            query ->
                query.match(
                    match -> match.field("title").query(value -> value.stringValue("brass"))));

    assertThat(findHits(similar)).map(Hit::id).containsExactly("100", "110", "90");
    assertThat(findHits(similar).getFirst().score()).isEqualTo(0.5);
    List<Hit<JsonNode>> fused =
        findHits(Query.of(query -> query.hybrid(hybrid -> hybrid.queries(brass, similar))));
    assertThat(fused).map(Hit::id).containsExactly("100", "200", "110", "90");
    assertThat(fused.getFirst().score()).isCloseTo(1.0 / 61 + 1.0 / 62, within(1e-8));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          5 | 101 102 100 103 99     | 'query':KNN
          5 | 103 99                 | 'query':KNN,'from':3
          5 | ``                     | 'query':KNN,'size':0
          2 | 101 102                | 'query':KNN,'min_score':0.5
          5 | 99 100                 | 'query':KNN,'sort':'price','size':2
          5 | 101 100                | 'query':KNN,'collapse':{'field':'category'}
          1 | 100                    | 'query':KNN,'post_filter':{'term':{'category':'lamp'}}
          4 | 102 100 103 99         | 'query':{'bool':{'must':KNN,'must_not':{'ids':{'values':[101]}}}}
          2 | 4000 4001              | 'query':{'knn':{'embedding':{'vector':[0,0],'k':2,'boost':2,'filter':{'nested':{'path':'offers','query':{'range':{'offers.amount':{'gte':4000}}}}}}}}
          6 | 100 101 102 103 99 200 | 'query':{'hybrid':{QUERIES}},'search_pipeline':{'phase_results_processors':[{'score-ranker-processor':{'combination':{'technique':'rrf','parameters':{'weights':[0.3,0.7]}}}}]}
          6 | 200 100                | 'size':2,'query':{'hybrid':{QUERIES,'fusion':{'normalization':{'technique':'rrf'},'combination':{'technique':'rrf','rank_constant':1,'parameters':{'weights':[0.9,0.1]}}}}}
          5 | 200 199 201 198 202    | 'query':{'hybrid':{'queries':[{'match':{'title':'brass'}},{'knn':{'embedding':{'vector':[199.75,0],'k':5}}}],'filter':{'range':{'price':{'gt':150}}}}}
          5 | 301 302                | 'size':2,'query':{'hybrid':{QUERIES,'filter':{'range':{'price':{'gt':300}}}}}
          """)
  void ranksAcrossAllShards(int expectedTotal, String expectedIds, String body) throws IOException {
    JsonNode response = searchListings(body);
    assertThat(String.join(" ", response.findValuesAsText("_id"))).isEqualTo(expectedIds);
    assertThat(response.at("/hits/total/value").asInt()).isEqualTo(expectedTotal);
  }

  @Test
  void aggregatesAndRendersTheRankedHits() throws IOException {
    String options =
        ",'aggs':{'sum':{'sum':{'field':'price'}}},'highlight':{'fields':{'title':{}}}";
    assertThat(searchListings("'query':KNN" + options).at("/aggregations/sum/value").asInt())
        .isEqualTo(505);
    JsonNode fused = searchListings("'query':{'hybrid':{QUERIES}}" + options);
    assertThat(fused.at("/aggregations/sum/value").asInt()).isEqualTo(705);
    assertThat(fused.at("/hits/hits/0/highlight/title/0").asText())
        .isEqualTo("old <em>brass</em> lamp");
    assertThat(
            searchListings("'query':KNN,'fields':['embedding'],'highlight':{'fields':{'*':{}}}")
                .at("/hits/hits/0/fields/embedding"))
        .hasToString("[101,0]");
    assertThat(
            sendRequest("POST", "/listings/_count", expandBody("'query':KNN"))
                .path("count")
                .asInt())
        .isEqualTo(5);
    assertThat(searchListings("'query':{'multi_match':{'query':'brass'}}").findValuesAsText("_id"))
        .containsExactly("200", "100");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          [dimension]             | 'query':{'knn':{'embedding':{'vector':[1],'k':1}}}
          [knn_vector]            | 'query':{'knn':{'price':{'vector':[1],'k':1}}}
          [max_distance]          | 'query':{'knn':{'embedding':{'vector':[1,0],'k':1,'max_distance':1}}}
          [knn_vector]            | 'sort':'embedding'
          [knn_vector]            | 'aggs':{'a':{'terms':{'field':'embedding'}}}
          supported only          | 'post_filter':KNN
          [pagination_depth]      | 'query':{'hybrid':{QUERIES}},'from':100
          min_max                 | 'query':{'hybrid':{QUERIES,'fusion':{}}}
          normalization-processor | 'query':{'hybrid':{QUERIES}},'search_pipeline':{'phase_results_processors':[{'normalization-processor':{}}]}
          """)
  void refusesAnUnsupportedSearch(String expectedReason, String body) throws IOException {
    ApiResponse response = cluster.getClient().send("POST", "/listings/_search", expandBody(body));
    assertThat(response.getText()).contains(expectedReason);
    assertThat(response.status()).isEqualTo(400);
  }

  @Test
  void refusesToDeleteByNeighbors() throws IOException {
    ApiResponse response =
        cluster.getClient().send("POST", "/listings/_delete_by_query", expandBody("'query':KNN"));
    assertThat(response.getText()).contains("supported only");
    assertThat(response.status()).isEqualTo(400);
  }

  @Test
  void aFilterChangesNeitherMarkersNorTheEventsOfAnotherConsumer() throws Exception {
    cluster.createIndex("offers", "{}");
    FeedReader whole =
        FeedReader.createPushConsumer(
            cluster, "whole", expandBody("'index':'offers','origins':['client','reshard']"));
    FeedReader filtered =
        FeedReader.createPushConsumer(
            cluster,
            "filtered",
            expandBody("'index':'offers','origins':['client','reshard'],'_source':'absent'"));
    sendRequest("PUT", "/offers/_doc/1", "{'price':1}");
    assertThat(whole.awaitEvents(1).getFirst().get("after")).hasSize(1);
    assertThat(filtered.awaitEvents(1).getFirst().get("after")).hasToString("{}");
    sendRequest("POST", "/offers/_reshard", "{'number_of_shards':2}");

    assertThat(awaitMarker(filtered).get("after"))
        .isNotEmpty()
        .isEqualTo(awaitMarker(whole).get("after"));
  }

  /**
   * The marker and the copy of the document can come from different shards, and so in any order.
   */
  private static JsonNode awaitMarker(FeedReader reader) throws Exception {
    List<JsonNode> events = reader.awaitEvents(3);
    assertThat(events)
        .map(event -> event.path("op").asText())
        .containsExactlyInAnyOrder("create", "marker", "copy");
    return events.stream()
        .filter(event -> event.path("op").asText().equals("marker"))
        .findAny()
        .orElseThrow();
  }

  private static List<String> findNeighborsOfEditedListing() throws IOException {
    return searchListings("'query':{'knn':{'embedding':{'vector':[3000.25,0],'k':3}}}")
        .findValuesAsText("_id");
  }

  @Test
  void neighborsAndFilteredEventsSurviveAFailoverASplitAndARestore(@TempDir Path directory)
      throws Exception {
    assertThat(findNeighborsOfEditedListing()).containsExactly("3000", "3001", "2999");
    sendRequest(
        "POST",
        "/listings/_update/3500?refresh=true",
        "{'doc':{'embedding':[3000.25,0],'price':7}}");
    List<String> expectedIds = List.of("3500", "3000", "3001");
    assertThat(findNeighborsOfEditedListing()).isEqualTo(expectedIds);

    sendRequest("PUT", "/listings/_settings", "{'requests.cache.enable':false}");
    ManagedProcess leader = cluster.awaitLeader("listings", 0);
    leader.kill();
    assertThat(findNeighborsOfEditedListing()).isEqualTo(expectedIds);
    cluster.restart(List.of(leader));
    cluster.awaitGreen();

    String task =
        sendRequest("POST", "/listings/_reshard", "{'number_of_shards':4}").path("task").asText();
    waitUntil(
        "the split has ended",
        () -> {
          assertThat(findNeighborsOfEditedListing()).isEqualTo(expectedIds);
          return sendRequest("GET", "/_tasks/" + task, "").path("completed").asBoolean();
        });
    assertThat(findNeighborsOfEditedListing()).isEqualTo(expectedIds);

    cluster.runCommand(directory, "backup", directory.resolve("backup").toString());
    sendRequest("DELETE", "/_feed/prices", "");
    sendRequest("DELETE", "/listings", "");
    cluster.runCommand(directory, "restore", directory.resolve("backup").toString());
    sendRequest("POST", "/listings/_refresh", "");
    assertThat(findNeighborsOfEditedListing()).isEqualTo(expectedIds);
    sendRequest("POST", "/_feed/prices/_resume", "");
    sendRequest("POST", "/_feed/prices/_resolve?action=replay", "");
    List<JsonNode> events =
        FeedReader.ofPullConsumer(cluster, "prices", "{}").awaitEvents(LISTING_COUNT + 1);
    assertThat(events)
        .hasSize(LISTING_COUNT + 1)
        .allMatch(event -> event.path("after").size() == 1);
    assertThat(events)
        .filteredOn(event -> event.hasNonNull("before"))
        .singleElement()
        .asString()
        .contains("\"after\":{\"price\":7},\"before\":{\"price\":3500}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'query':{'knn':{'embedding':{'vector':[101.25,0],'k':5,'boost':%d}}}
          'query':{'bool':{'should':{'knn':{'embedding':{'vector':[101.25,0],'k':5,'boost':%d}}}}}
          'query':{'hybrid':{QUERIES,'boost':%d}}
          'query':{'hybrid':{QUERIES,'boost':%d}},'search_pipeline':{'phase_results_processors':[{'score-ranker-processor':{}}]}
          """)
  void boostMultipliesTheScores(String body) throws IOException {
    List<JsonNode> scores = searchListings(body.formatted(1)).findValues("_score");

    assertThat(searchListings(body.formatted(8)).findValues("_score"))
        .isNotEmpty()
        .map(JsonNode::floatValue)
        .isEqualTo(scores.stream().map(score -> 8 * score.floatValue()).toList());
  }
}
