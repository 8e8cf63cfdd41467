package io.cedarline.acceptance.client;

import static io.cedarline.acceptance.fixture.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiResponse;
import io.cedarline.launcher.ManagedProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.hc.core5.http.HttpHost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.opensearch.client.json.jackson.JacksonJsonpMapper;
import org.opensearch.client.opensearch.OpenSearchClient;
import org.opensearch.client.transport.OpenSearchTransport;
import org.opensearch.client.transport.httpclient5.ApacheHttpClient5TransportBuilder;

/** Suggestions through the official client. */
class SearchBoxIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  @TempDir Path directory;

  @Test
  void suggestionsSurviveAFailoverASplitAndARestore() throws Exception {
    try (OpenSearchTransport transport =
        ApacheHttpClient5TransportBuilder.builder(
                EditLoad.getUrls(cluster).stream().map(HttpHost::create).toArray(HttpHost[]::new))
            .setMapper(new JacksonJsonpMapper())
            .build()) {
      OpenSearchClient client = new OpenSearchClient(transport);
      loadIndex(client);
      assertSuggestions(client);
      assertRefusals();
      ManagedProcess leader = cluster.awaitLeader("box", 0);
      leader.kill();
      assertSuggestions(client);
      cluster.restart(List.of(leader));
      cluster.awaitGreen();
      String task =
          sendRequest("POST", "/box/_reshard", "{'number_of_shards':4}").path("task").asText();
      waitUntil(
          "the split has ended",
          () -> {
            assertSuggestions(client);
            return sendRequest("GET", "/_tasks/" + task, "").path("completed").asBoolean();
          });
      cluster.runCommand(directory, "backup", directory.resolve("backup").toString());
      sendRequest("DELETE", "/box", "");
      cluster.runCommand(directory, "restore", directory.resolve("backup").toString());
      sendRequest("POST", "/box/_refresh", "");
      assertSuggestions(client);
      assertThat(
              sendRequest(
                      "POST",
                      "/box/_msearch",
                      "{}\n{'suggest':{'s':{'prefix':'old s','completion':{'field':'suggest'}}}}\n")
                  .at("/responses/0/suggest/s/0/options/0/_id")
                  .asText())
          .isEqualTo("d298");
    }
  }

  @Test
  void skipDuplicatesReturnsEachDocumentOnce() throws Exception {
    cluster.createIndex(
        "inputs", "{\"mappings\":{\"properties\":{\"phrase\":{\"type\":\"completion\"}}}}");
    List<String> inputs = List.of("'lamp','lamp oil','lamp shade'", "'lamp'", "'ladle'", "'lace'");
    for (int i = 0; i < inputs.size(); i++) {
      sendRequest(
          "PUT",
          "/inputs/_doc/" + i + "?refresh=true",
          "{'phrase':{'input':[%s],'weight':%d}}".formatted(inputs.get(i), 9 - i));
    }
    JsonNode response =
        sendRequest(
            "POST",
            "/inputs/_search",
            "{'suggest':{'s':{'prefix':'la','completion':{'field':'phrase','size':2,'skip_duplicates':true}}}}");
    sendRequest("DELETE", "/inputs", "");
    assertThat(response.findValuesAsText("_id")).containsExactly("0", "2");
  }

  @Test
  void skipDuplicatesFindsDocumentsBehindAThousandTexts() throws Exception {
    cluster.createIndex(
        "variants", "{\"mappings\":{\"properties\":{\"phrase\":{\"type\":\"completion\"}}}}");
    for (int i = 0; i < 4; i++) {
      List<String> inputs = new ArrayList<>();
      for (int variant = 0; variant < 1100; variant++) {
        inputs.add("'lamp %d-%d'".formatted(i, variant));
      }
      sendRequest(
          "PUT",
          "/variants/_doc/" + i + "?refresh=true",
          "{'phrase':{'input':%s,'weight':%d}}".formatted(inputs, 9 - i));
    }
    JsonNode response =
        sendRequest(
            "POST",
            "/variants/_search",
            "{'_source':false,'suggest':{'s':{'prefix':'la','completion':{'field':'phrase','size':3,'skip_duplicates':true}}}}");
    sendRequest("DELETE", "/variants", "");
    assertThat(response.findValuesAsText("_id")).containsExactly("0", "1", "2");
  }

  @Test
  void updatedSynonymsReplaceCachedResults() throws Exception {
    cluster.createIndex(
        "words",
        """
        {'settings':{'index.requests.cache.maintenance':'always','analysis':{
          'filter':{'live':{'type':'synonym_graph','updateable':true,'synonyms':['sofa, couch']},
                    'fixed':{'type':'synonym','synonyms':['tv, television']}},
          'analyzer':{'search':{'tokenizer':'standard','filter':['live']},
                      'index':{'tokenizer':'standard','filter':['fixed']}}}},
         'mappings':{'properties':{'title':{'type':'text','analyzer':'index','search_analyzer':'search'}}}}
        """
            .replace('\'', '"'));
    sendRequest("PUT", "/words/_doc/1?refresh=true", "{'title':'sofa'}");
    assertMatchCount("couch", 1);
    assertMatchCount("settee", 0);
    assertThat(updateSynonyms("live", "sofa, settee")).isEmpty();
    assertMatchCount("couch", 0);
    assertMatchCount("settee", 1);
    assertThat(updateSynonyms("live", "a => b => c")).contains("invalid rule");
    assertThat(updateSynonyms("fixed", "a, b")).contains("analyzes documents");
    assertThat(updateSynonyms("other", "a, b")).contains("is not defined");
    sendRequest("PUT", "/words/_mapping", "{'properties':{'query':{'type':'percolator'}}}");
    assertThat(updateSynonyms("live", "a, b")).contains("[percolator]");
    assertMatchCount("settee", 1);
    sendRequest("DELETE", "/words", "");
  }

  @Test
  void termSuggestionsSucceedDuringSynonymUpdates() throws Exception {
    cluster.createIndex(
        "rules",
        """
        {'settings':{'number_of_shards':3,'number_of_replicas':0,'analysis':{
          'filter':{'live':{'type':'synonym_graph','synonyms':['sofa, couch']}},
          'analyzer':{'search':{'tokenizer':'standard','filter':['live']}}}},
         'mappings':{'properties':{'title':{'type':'text','analyzer':'standard','search_analyzer':'search'}}}}
        """
            .replace('\'', '"'));
    sendRequest("PUT", "/rules/_doc/1?refresh=true", "{'title':'lamp'}");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> updates =
          executor.submit(
              () -> {
                for (int i = 0; i < 100; i++) {
                  sendRequest(
                      "PUT",
                      "/rules/_settings",
                      "{'analysis.filter.live.synonyms':['sofa, s" + i + "']}");
                }
                return null;
              });
      String body = "{'suggest':{'s':{'text':'lanp sofa','term':{'field':'title'}}}}";
      do {
        assertThat(
                sendRequest("POST", "/rules/_search", body)
                    .at("/suggest/s/0/options/0/text")
                    .asText())
            .isEqualTo("lamp");
      } while (!updates.isDone());
      updates.get();
    }
    sendRequest("DELETE", "/rules", "");
  }

  /** Returns the reason of a refusal, or an empty string. */
  private static String updateSynonyms(String filter, String rule) throws IOException {
    String body = "{\"analysis.filter.%s.synonyms\":[\"%s\"]}".formatted(filter, rule);
    return cluster
        .getClient()
        .send("PUT", "/words/_settings", body)
        .parseJson()
        .at("/error/reason")
        .asText();
  }

  /** Repeats the search, so that its result is cached. */
  private static void assertMatchCount(String word, int expectedCount) throws IOException {
    String body = "{'size':0,'query':{'match':{'title':'" + word + "'}}}";
    for (int i = 0; i < 50; i++) {
      assertThat(sendRequest("POST", "/words/_search", body).at("/hits/total/value").asInt())
          .isEqualTo(expectedCount);
    }
  }

  private static void assertRefusals() throws IOException {
    Map<String, String> entriesByReason =
        Map.of(
            "[absent]", "'text':'a','term':{'field':'absent'}",
            "[max_edits]", "'text':'a','term':{'field':'title','max_edits':3}",
            "[colour]", "'text':'a','phrase':{'field':'title','colour':1}",
            "[text]", "'term':{'field':'title'}",
            "number of tokens", "'text':'" + "a ".repeat(101) + "','term':{'field':'title'}",
            "partial corrections",
                "'text':'"
                    + "lanp ".repeat(90)
                    + "','phrase':{'field':'title','token_limit':99,'size':100}",
            "{{#a}}",
                "'text':'a','phrase':{'field':'title','collate':{'query':{'source':'{{#a}}'}}}");
    for (var entry : entriesByReason.entrySet()) {
      ApiResponse response =
          cluster
              .getClient()
              .send(
                  "POST",
                  "/box/_search",
                  ("{'suggest':{'s':{" + entry.getValue() + "}}}").replace('\'', '"'));
      assertThat(response.getText()).contains(entry.getKey());
      assertThat(response.status()).isEqualTo(400);
    }
  }

  private static void loadIndex(OpenSearchClient client) throws Exception {
    client
        .indices()
        .create(
            index ->
                index
                    .index("box")
                    .settings(settings -> settings.numberOfShards(2))
                    .mappings(
                        mappings ->
                            mappings
                                .properties("suggest", field -> field.completion(type -> type))
                                .properties(
                                    "title", field -> field.searchAsYouType(type -> type))));
    StringBuilder bulk = new StringBuilder();
    for (int i = 0; i < 300; i++) {
      bulk.append(
          "{'index':{'_id':'d%1$d'}}\n{'title':'%2$s','suggest':{'input':'%2$s','weight':%1$d}}\n"
              .formatted(i, List.of("Old lamp", "Old sofa", "New lamp").get(i % 3)));
    }
    assertThat(
            sendRequest("POST", "/box/_bulk?refresh=true", bulk + "{'delete':{'_id':'d297'}}\n")
                .findValues("error"))
        .isEmpty();
    cluster.awaitGreen();
  }

  private static JsonNode sendRequest(String method, String path, String body) throws IOException {
    return cluster.getClient().send(method, path, body.replace('\'', '"')).requireSuccess();
  }

  private static void assertSuggestions(OpenSearchClient client) throws IOException {
    var response =
        client.search(
            search ->
                search
                    .index("box")
                    .requestCache(false)
                    .query(
                        query ->
                            query.prefix(prefix -> prefix.field("title._2gram").value("old l")))
                    .suggest(
                        suggest ->
                            suggest
                                .text("old lanp")
                                .suggesters("t", entry -> entry.term(term -> term.field("title")))
                                .suggesters(
                                    "p", entry -> entry.phrase(phrase -> phrase.field("title")))
                                .suggesters(
                                    "s",
                                    entry ->
                                        entry
                                            .prefix("ol")
                                            .completion(
                                                completion ->
                                                    completion
                                                        .field("suggest")
                                                        .skipDuplicates(true)))),
            JsonNode.class);
    assertThat(response.hits().total()).extracting(total -> total.value()).isEqualTo(99L);
    assertThat(response.suggest().getOrDefault("s", List.of()).getFirst().completion().options())
        .map(option -> option.id() + " " + option.text())
        .containsExactly("d298 Old sofa", "d294 Old lamp");
    assertThat(response.suggest().getOrDefault("t", List.of()).getLast().term().options())
        .map(option -> option.text())
        .containsExactly("lamp");
    assertThat(response.suggest().getOrDefault("p", List.of()).getFirst().phrase().options())
        .map(option -> option.text())
        .containsExactly("old lamp");
  }
}
