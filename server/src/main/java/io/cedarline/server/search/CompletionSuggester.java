package io.cedarline.server.search;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.runtime.FeatureLevel;
import io.cedarline.common.runtime.MemoryAccount;
import io.cedarline.distributedsearch.SearchResponse;
import io.cedarline.distributedsearch.SearchResponse.FetchedHit;
import io.cedarline.search.completion.CompletionExclusions;
import io.cedarline.search.completion.CompletionOptions;
import io.cedarline.search.mapping.CompletionFieldType;
import io.cedarline.search.request.InternalOptions;
import io.cedarline.search.request.SearchRequest;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds completions as the hits of a search, whose sort values are score, text and context. */
final class CompletionSuggester implements Suggester {
  private static final List<String> INHERITED_KEYS =
      List.of(
          "_source",
          "fields",
          "docvalue_fields",
          "stored_fields",
          "version",
          "seq_no_primary_term",
          "pit",
          "timeout");

  private static final int SIZE_GROWTH_FACTOR = 4;

  private final JsonNode entry;
  private final CompletionOptions options;
  private final ObjectNode inheritedBody;

  /** The options by which a hit is rendered, without the sort and collapse of its search. */
  private final SearchRequest rendering;

  CompletionSuggester(JsonNode entry, ObjectNode outerBody, long nowMillis) {
    this.entry = entry;
    options = CompletionOptions.parse(entry);
    inheritedBody = outerBody.objectNode().<ObjectNode>setAll(outerBody).retain(INHERITED_KEYS);
    rendering = SearchRequest.parse(inheritedBody, nowMillis);
  }

  private SearchRequest createSearch(int size, List<FetchedHit> excluded) {
    ObjectNode body = inheritedBody.deepCopy().put("size", size).put("track_total_hits", false);
    body.putArray("sort").add("_score").add("text");
    if (options.skipsDuplicates()) {
      body.putObject("collapse").put("field", "text");
    }
    ObjectNode resized = entry.deepCopy();
    excluded.forEach(
        each ->
            CompletionExclusions.addOption(
                resized, each.indexName(), each.hit().id(), getText(each)));
    resized.withObjectProperty("completion").put("size", size);
    return rendering.parseDerived(body, InternalOptions.ofCompletion(resized));
  }

  @Override
  public String getTypeName() {
    return "completion";
  }

  @Override
  public CompletableFuture<SearchResponse> runSearches(
      Function<SearchRequest, CompletableFuture<SearchResponse>> searcher,
      StepExecutor executor,
      int featureLevel) {
    return featureLevel < FeatureLevel.FOURTH
        ? findDistinctDocuments(options.size(), searcher)
        : findFurtherOptions(options.size(), List.of(), searcher);
  }

  /**
   * With {@code skip_duplicates}, a document is a hit for each text that it has the best score for.
   * Its second hit may hide another document with that text, so only the hits before it are
   * options. The next round excludes the documents and texts of all options, so its first hit is a
   * new one.
   */
  private CompletableFuture<SearchResponse> findFurtherOptions(
      int hitCount,
      List<FetchedHit> earlier,
      Function<SearchRequest, CompletableFuture<SearchResponse>> searcher) {
    return searcher
        .apply(createSearch(hitCount, earlier))
        .thenCompose(
            response -> {
              List<FetchedHit> added =
                  response.hits().stream().takeWhile(createRepeatFilter()).toList();
              List<FetchedHit> hits = Stream.concat(earlier.stream(), added.stream()).toList();
              boolean isExhausted =
                  added.size() == response.hits().size() && added.size() < hitCount;
              if (hits.size() == options.size() || isExhausted) {
                return CompletableFuture.completedFuture(response.withHits(hits.size(), hits));
              }
              // Each hit's source stays in the request's memory, also if it is no option.
              int nextHitCount = Math.min(2 * added.size(), options.size() - hits.size());
              return findFurtherOptions(nextHitCount, hits, searcher)
                  .thenApply(next -> next.withEarlierRound(response));
            });
  }

  /** Nodes cannot exclude options below feature level 4, so this asks for more hits instead. */
  private CompletableFuture<SearchResponse> findDistinctDocuments(
      int hitCount, Function<SearchRequest, CompletableFuture<SearchResponse>> searcher) {
    return searcher
        .apply(createSearch(hitCount, List.of()))
        .thenCompose(
            response -> {
              List<FetchedHit> hits =
                  response.hits().stream()
                      .filter(createRepeatFilter())
                      .limit(options.size())
                      .toList();
              int nextHitCount =
                  Math.min(hitCount * SIZE_GROWTH_FACTOR, CompletionOptions.MAX_SIZE);
              if (hits.size() == options.size()
                  || response.hits().size() < hitCount
                  || nextHitCount == hitCount) {
                return CompletableFuture.completedFuture(response.withHits(hits.size(), hits));
              }
              return findDistinctDocuments(nextHitCount, searcher)
                  .thenApply(next -> next.withEarlierRound(response));
            });
  }

  /** Returns a predicate that accepts only the first hit of each document. */
  private static Predicate<FetchedHit> createRepeatFilter() {
    Set<List<String>> documents = new HashSet<>();
    return each -> documents.add(List.of(each.indexName(), each.hit().id()));
  }

  private static String getText(FetchedHit fetched) {
    return fetched.hit().sortValues().get(1).textValue();
  }

  @Override
  public void writeEntries(
      JsonGenerator json, SearchResponse response, ResponseFormat format, MemoryAccount memory)
      throws IOException {
    Suggester.writeEntry(
        json,
        options.text(),
        0,
        options.text().length(),
        () -> {
          for (FetchedHit fetched : response.hits()) {
            List<JsonNode> values = fetched.hit().sortValues();
            json.writeStartObject();
            json.writeStringField("text", getText(fetched));
            SearchJson.writeHitFields(json, rendering, fetched, format, memory);
            writeContext(json, values.get(2).textValue());
            json.writeEndObject();
          }
        });
  }

  private static void writeContext(JsonGenerator json, String context) throws IOException {
    if (!context.isEmpty()) {
      String[] parts = context.split(String.valueOf(CompletionFieldType.CONTEXT_SEPARATOR), -1);
      json.writeObjectField("contexts", Map.of(parts[0], List.of(parts[1])));
    }
  }
}
