package io.cedarline.distributedsearch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node gives the same answer, although each row groups the shards differently. */
class CoordinatorAgreementTest {
  private static final String FUZZY =
      "{'fuzzy':{'title':{'value':'lamp00','fuzziness':2,'max_expansions':5}}}";
  private static final String OAK = "'query':{'match':{'title':'oak'}}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'sort':['rank'],'query':" + FUZZY,
        "'sort':['rank'],'post_filter':" + FUZZY,
        "'query':{'bool':{'filter':" + FUZZY + "}}",
        "'sort':['rank'],'query':{'match_phrase_prefix':{'title':{'query':'lamp','max_expansions':5}}}",
        "'sort':['rank'],'min_score':0.2," + OAK,
        "'sort':['rank'],'track_scores':true," + OAK
      })
  void allCoordinatorsAgree(String members, @TempDir Path directory) {
    SearchCluster.Contents contents =
        new SearchCluster.Contents(
            4,
            SearchCluster.DOCUMENT_COUNT,
            (rank, _) ->
                "{\"rank\":%d,\"title\":\"lamp%02d %s\"}"
                    .formatted(rank, rank, "oak ".repeat(rank % 3) + "old ".repeat(rank % 7)));
    try (SearchCluster cluster = new SearchCluster(1, 2, directory, contents)) {
      assertThat(cluster.nodes.stream().map(node -> fetchHits(cluster, node, members)).distinct())
          .singleElement()
          .isNotEqualTo(List.of());
    }
  }

  private static List<String> fetchHits(SearchCluster cluster, SearchNode node, String members) {
    CompletableFuture<SearchResponse> response =
        cluster.startSearch(
            node,
            "{'size':60," + members + "}",
            new SearchOptions(null, false, false, () -> false));
    cluster.scheduler.runUntil(response::isDone);
    return response.join().hits().stream()
        .map(hit -> hit.hit().id() + " " + hit.hit().score())
        .toList();
  }
}
