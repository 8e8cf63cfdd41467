package io.cedarline.server.search;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.json.Json;
import io.cedarline.distributedsearch.SearchResponse;
import io.cedarline.search.request.InternalOptions;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.search.spelling.SpellingCounts;
import io.cedarline.search.spelling.SpellingRequest;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Creates the searches that carry a {@link SpellingRequest}. They have no hits, and the nodes'
 * answers take the place of partial aggregations.
 */
final class SpellingSearches {
  private final ObjectNode body;
  private final SearchRequest template;

  SpellingSearches(ObjectNode outerBody, long nowMillis) {
    body = outerBody.objectNode().<ObjectNode>setAll(outerBody).retain("pit", "timeout");
    body.put("size", 0).put("_source", false).put("track_total_hits", 1);
    template = SearchRequest.parse(body, nowMillis);
  }

  /** Returns a response in which all answers from one index have the same tokens. */
  CompletableFuture<SearchResponse> fetchAnswers(
      SpellingRequest request,
      Function<SearchRequest, CompletableFuture<SearchResponse>> searcher,
      Suggester.StepExecutor executor) {
    return searcher
        .apply(createSearch(request))
        .thenCompose(
            response -> {
              if (response.aggregations().size() < 2 || request.text().isEmpty()) {
                return CompletableFuture.completedFuture(response);
              }
              return executor
                  .submitStep(() -> SpellingCounts.findRetry(request, response.aggregations()))
                  .thenCompose(
                      retry ->
                          retry.isEmpty()
                              ? CompletableFuture.completedFuture(response)
                              : searcher
                                  .apply(createSearch(retry.get()))
                                  .thenApply(next -> next.withEarlierRound(response)));
            });
  }

  private SearchRequest createSearch(SpellingRequest request) {
    return template.withInternalOptions(
        InternalOptions.ofSpelling(Json.MAPPER.valueToTree(request)));
  }

  /** Returns a search whose match count tells whether {@code query} matches anything. */
  SearchRequest createExistenceSearch(JsonNode query) {
    return SearchRequest.parse(body.deepCopy().set("query", query), template.nowMillis());
  }
}
