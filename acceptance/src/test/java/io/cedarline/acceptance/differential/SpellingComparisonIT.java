package io.cedarline.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import io.cedarline.client.http.ApiResponse;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Corrections from shards on three nodes must equal those of one shard of the peer. */
@EnabledIfSystemProperty(named = "opensearch.url", matches = ".+")
class SpellingComparisonIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static final String INDEX = "cedarline-comparison-spelling";
  private static final String DEFINITION =
      """
      {"settings":{"number_of_shards":%d,"number_of_replicas":0,"refresh_interval":"-1","analysis":{
       "filter":{"grams":{"type":"shingle","max_shingle_size":3}},
       "analyzer":{"grams":{"tokenizer":"standard","filter":["lowercase","grams"]},
        "reversed":{"tokenizer":"standard","filter":["lowercase","reverse"]}}}},
       "mappings":{"properties":{"title":{"type":"text","fields":{
        "grams":{"type":"text","analyzer":"grams"},"reversed":{"type":"text","analyzer":"reversed"}}}}}}
      """;
  private static final List<String> WORDS =
      List.of(
          "lamp brass Lamps table grass lamb cable land tablet stable class żółty glass oak lump tables"
              .split(" "));
  private static final List<String> SUGGESTERS =
      """
      "term":{"field":"title"}
      "term":{"field":"title","sort":"frequency","size":2,"prefix_length":0,"min_doc_freq":20}
      "term":{"field":"title","suggest_mode":"popular","max_term_freq":0.2,"min_word_length":2}
      "term":{"field":"title","suggest_mode":"always","max_term_freq":90,"max_edits":1,"analyzer":"whitespace"}
      "term":{"field":"title","string_distance":"jaro_winkler","accuracy":0.85,"min_doc_freq":0.1}
      "phrase":{"field":"title"}
      "phrase":{"field":"title.grams","max_errors":2,"highlight":{"pre_tag":"<","post_tag":">"}}
      "phrase":{"field":"title.grams","size":2,"confidence":0,"gram_size":2,"smoothing":{"laplace":{"alpha":0.7}}}
      "phrase":{"field":"title.grams","smoothing":{"laplace":{}},"real_word_error_likelihood":0.6}
      "phrase":{"field":"title.grams","max_errors":4,"direct_generator":[{"field":"title","suggest_mode":"always","max_term_freq":0.9}]}
      "phrase":{"field":"title.grams","direct_generator":[{"field":"title","suggest_mode":"popular","max_term_freq":0.9}]}
      "phrase":{"field":"title","direct_generator":[{"field":"title"},{"field":"title.reversed","pre_filter":"reversed","post_filter":"reversed"}]}
      "phrase":{"field":"title","collate":{"query":{"source":{"match_phrase":{"title":"{{suggestion}}"}}}}}
      "phrase":{"field":"title","collate":{"prune":true,"params":{"f":"title"},"query":{"source":{"match_phrase":{"{{f}}":"{{suggestion}}"}}}}}
      """
          .lines()
          .toList();

  private final ApiClient peer =
      new ApiClient(List.of(URI.create(System.getProperty("opensearch.url"))));
  private final RandomChoices random = new RandomChoices(1);

  private String createWord() {
    return WORDS.get(random.nextInt(0, random.nextInt(0, WORDS.size() - 1)));
  }

  private String createTypedWord() {
    StringBuilder word = new StringBuilder(createWord());
    int offset = random.nextInt(0, word.length() - 1);
    return (random.isOneIn(2)
            ? word.replace(offset, offset + 1, (String) random.pick("", "e", "aa"))
            : word)
        .toString();
  }

  @AfterEach
  void deleteIndex() throws IOException {
    peer.send("DELETE", "/" + INDEX, null).requireSuccess();
  }

  @Test
  void correctsRandomTextsAlike() throws Exception {
    peer.send(
            "PUT",
            "/" + INDEX,
            DEFINITION
                .formatted(1)
                .replace(
                    "\"refresh_interval\"",
                    "\"merge_on_flush.enabled\":false,\"refresh_interval\""))
        .requireSuccess();
    cluster.createIndex(INDEX, DEFINITION.formatted(3));
    // With a single segment, the peer would smooth by its number of distinct terms.
    for (int segment = 0; segment < 2; segment++) {
      String bulk =
          String.join(
              "",
              random.createList(
                  150,
                  150,
                  () ->
                      "{\"index\":{}}\n{\"title\":\"%s\"}\n"
                          .formatted(String.join(" ", random.createList(1, 5, this::createWord)))));
      for (ApiClient client : List.of(peer, cluster.getClient())) {
        assertThat(
                client
                    .send("POST", "/" + INDEX + "/_bulk?refresh=true", bulk)
                    .requireSuccess()
                    .findValues("error"))
            .isEmpty();
      }
    }
    List<String> differences = new ArrayList<>();
    int optionCount = 0;
    for (int i = 0; i < 20; i++) {
      String text = String.join(" ", random.createList(1, 4, this::createTypedWord));
      for (String suggester : SUGGESTERS) {
        String body = "{\"suggest\":{\"text\":\"%s\",\"s\":{%s}}}".formatted(text, suggester);
        String path = "/" + INDEX + "/_search?typed_keys=true";
        ApiResponse actual = cluster.getClient().send("POST", path, body);
        optionCount += actual.requireSuccess().findValues("score").size();
        ApiResponse expected = peer.send("POST", path, body);
        expected.checkSuccess();
        ResponseComparison.findDifference(expected, actual)
            .ifPresent(difference -> differences.add("\nDIFFERENCE " + difference + " in " + body));
      }
    }
    assertThat(differences).isEmpty();
    assertThat(optionCount).isGreaterThan(200);
  }
}
