package io.cedarline.acceptance.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.acceptance.fixture.TestCluster;
import io.cedarline.client.http.ApiClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares nested documents, collapse, highlighting and the text syntaxes. It runs like {@link
 * OpenSearchComparisonIT}.
 */
@EnabledIfSystemProperty(named = "opensearch.url", matches = ".+")
class StorefrontComparisonIT {
  @RegisterExtension static final TestCluster cluster = new TestCluster(3);

  private static final String INDEX = "cedarline-comparison-storefront";
  private static final int DOCUMENT_COUNT = 120;
  private static final int SEARCH_COUNT = 60;

  private final ApiClient peer =
      new ApiClient(List.of(URI.create(System.getProperty("opensearch.url"))));
  private final List<String> differences = new ArrayList<>();

  static LongStream listSeeds() {
    return OpenSearchComparisonIT.listSeeds();
  }

  @AfterEach
  void deleteIndex() throws IOException {
    peer.send("DELETE", "/" + INDEX, null).requireSuccess();
    cluster.getClient().send("DELETE", "/" + INDEX, null).requireSuccess();
  }

  /** Scores are comparable only if every node holds every shard and nothing was deleted. */
  private StorefrontIndex loadIndex(RandomChoices random, boolean comparesScores) throws Exception {
    StorefrontIndex index = new StorefrontIndex(random);
    peer.send("PUT", "/" + INDEX, index.createDefinition(1, 0)).requireSuccess();
    cluster.createIndex(INDEX, index.createDefinition(3, comparesScores ? 2 : 0));
    for (int batch = 0; batch < 3; batch++) {
      StringBuilder bulk = new StringBuilder();
      for (int i = batch; i < DOCUMENT_COUNT; i += 3) {
        int number = comparesScores ? i : random.nextInt(0, DOCUMENT_COUNT);
        bulk.append(
            !comparesScores && random.isOneIn(8)
                ? "{\"delete\":{\"_id\":\"d%d\"}}\n".formatted(number)
                : "{\"index\":{\"_id\":\"d%d\"}}\n%s\n"
                    .formatted(number, index.createDocument(number)));
      }
      for (ApiClient client : List.of(peer, cluster.getClient())) {
        JsonNode response =
            client
                .send("POST", "/" + INDEX + "/_bulk?refresh=true", bulk.toString())
                .requireSuccess();
        assertThat(response.findValues("error")).isEmpty();
      }
    }
    return index;
  }

  private void compareSearch(Object body) throws IOException {
    String path = "/" + INDEX + "/_search?typed_keys=true";
    ResponseComparison.findDifference(
            peer.send("POST", path, body.toString()),
            cluster.getClient().send("POST", path, body.toString()))
        .ifPresent(difference -> differences.add("\nDIFFERENCE " + difference + "\n  in " + body));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answersRandomSearchesAlike(long seed) throws Exception {
    RandomChoices random = new RandomChoices(seed);
    boolean comparesScores = seed % 3 != 0;
    StorefrontSearches searches =
        new StorefrontSearches(random, loadIndex(random, comparesScores), comparesScores);
    for (int i = 0; i < SEARCH_COUNT; i++) {
      compareSearch(searches.createNestedSearch());
      compareSearch(searches.createNestedSortSearch());
      compareSearch(searches.createAggregationSearch());
      compareSearch(searches.createCollapsedSearch());
      compareSearch(searches.createHighlightedSearch());
      compareSearch(searches.createTextSearch());
    }
    assertThat(differences).isEmpty();
  }

  @Test
  void answersListedSearchesAlike() throws Exception {
    loadIndex(new RandomChoices(0), true);
    for (String body :
        Files.readAllLines(Path.of("src/test/resources/compared-storefront-searches.ndjson"))) {
      compareSearch(body);
    }
    assertThat(differences).isEmpty();
  }
}
