package io.cedarline.acceptance;

import static io.cedarline.acceptance.fixture.ApiAssertions.assertStatus;
import static io.cedarline.acceptance.fixture.ConcurrentClients.countStatuses;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.Polling;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without its limit, each request here takes minutes or exhausts the heap. */
class WorkLimitsIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(1);

  private static final int MAX_SEARCH_THREAD_COUNT = 8;

  private static final String PATTERNS =
      "[" + joinItems(1000, i -> "'*" + "a.".repeat(100) + i + "*'") + "]";

  @BeforeAll
  static void loadDocuments() throws Exception {
    cluster.createIndex(
        "items",
        "{'settings':{'number_of_replicas':0},'mappings':{'dynamic':false,'properties':{'text':{'type':'text'},'raw':{'type':'object','enabled':false}}}}"
            .replace('\'', '"'));
    send(
            "/items/_doc/keys?timeout=50s",
            "{'raw':{" + joinItems(2000, i -> "'" + "a.".repeat(400) + i + "':1") + "}}")
        .requireSuccess();
    send(
            "/items/_doc/words?timeout=50s&refresh=true",
            "{'text':'" + "the a oak ".repeat(20_000) + "'}")
        .requireSuccess();
  }

  private static String joinItems(int count, IntFunction<String> createItem) {
    return IntStream.range(0, count).mapToObj(createItem).collect(joining(","));
  }

  private static ApiResponse send(String path, String body) throws IOException {
    return cluster.getNode(0).getClient().send("POST", path, body.replace('\'', '"'));
  }

  @Test
  void sourceFilterOfAMultiGetTimesOut() throws Exception {
    assertStatus(
        send("/items/_mget?timeout=3s", "{'docs':[{'_id':'keys','_source':" + PATTERNS + "}]}"),
        504);
  }

  @Test
  void updateWhoseSourceFilterTimesOutHasAnUnknownOutcome() throws Exception {
    ApiResponse response =
        send("/items/_update/keys?timeout=3s", "{'doc':{'price':1},'_source':" + PATTERNS + "}");

    assertThat(assertStatus(response, 500).at("/error/type").asText())
        .isEqualTo("outcome_unknown_exception");
  }

  @ParameterizedTest
  @CsvSource({"true, 504", "false, 500"})
  void bulkWhoseSourceFilterTimesOutIsRetryableOnlyIfEveryItemHasAKey(
      boolean hasSecondKey, int expectedStatus) throws Exception {
    String body =
        """
        {'update':{'_id':'keys','idempotency_key':'first-%d'}}
        {'doc':{'price':2},'_source':%s}
        {'delete':{'_id':'missing'%s}}
        """
            .formatted(expectedStatus, PATTERNS, hasSecondKey ? ",'idempotency_key':'second'" : "");

    assertStatus(send("/items/_bulk?timeout=3s", body), expectedStatus);
  }

  @Test
  void filteredGetDoesNotWaitForSearchThreads() throws Exception {
    URI url = cluster.getNode(0).getUrl();
    String body = "{\"_source\":" + PATTERNS.replace('\'', '"') + "}";
    String search =
        "POST /items/_search?timeout=5m&request_cache=false HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body);
    List<Socket> sockets = new ArrayList<>();
    try {
      for (int i = 0; i < MAX_SEARCH_THREAD_COUNT; i++) {
        sockets.add(new Socket(url.getHost(), url.getPort()));
        sockets.getLast().getOutputStream().write(search.getBytes(UTF_8));
      }
      Polling.waitUntil("all search threads are busy", () -> !isSearchAnswered());

      assertStatus(send("/items/_mget?timeout=50s&_source=*x*", "{'ids':['keys','keys']}"), 200);

    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    Polling.waitUntil("a search thread is free", WorkLimitsIT::isSearchAnswered);
  }

  private static boolean isSearchAnswered() throws IOException {
    return send("/items/_search?timeout=2s&request_cache=false", "{'size':0}").status() == 200;
  }

  @Test
  void sourceFilterOfASearchReleasesItsThread() throws Exception {
    assertSearchReleasesThreads("{'_source':" + PATTERNS + "}");
  }

  @Test
  void highlightOfOneHitReleasesItsThread() throws Exception {
    String phrases =
        joinItems(
            1000, i -> "{'match_phrase':{'text':{'query':'the a oak','slop':" + (i + 1) + "}}}");

    assertSearchReleasesThreads(
        "{'highlight':{'fields':{'text':{}},'highlight_query':{'bool':{'should':["
            + phrases
            + "]}}}}");
  }

  /** The coordinator answers 503 if a busy machine delays the 504 by over 100 ms. */
  private static void assertSearchReleasesThreads(String body) throws Exception {
    assertThat(
            countStatuses(
                    MAX_SEARCH_THREAD_COUNT,
                    _ -> send("/items/_search?timeout=1s&request_cache=false", body).status())
                .keySet())
        .isSubsetOf(429, 503, 504);
    Polling.waitUntil("a search thread is free", WorkLimitsIT::isSearchAnswered);
  }

  @Test
  void largeMappingsAreRefusedBeforeTheHeapIsFull() throws Exception {
    String body = "{\"mappings\":{\"_meta\":{\"notes\":\"" + "x".repeat(900_000) + "\"}}}";
    ApiResponse response;
    int indexCount = 0;
    do {
      response = cluster.getNode(0).getClient().send("PUT", "/large-" + indexCount++, body);
    } while (response.status() == 200 && indexCount < 30);

    assertThat(assertStatus(response, 400).at("/error/reason").asText())
        .contains("the heap allows");
  }
}
