package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.json.Json;
import io.cedarline.common.runtime.MemoryAccount;
import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.completion.Completion;
import io.cedarline.search.completion.CompletionExclusions;
import io.cedarline.search.completion.CompletionOptions;
import io.cedarline.search.completion.CompletionSearch;
import io.cedarline.search.index.UnionReader;
import io.cedarline.search.request.SearchRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs a {@link QueryNode.Completion} on one node. The sort values of a hit are its score, text and
 * context, and its collapse key is the text.
 */
record CompletionExecution(UnionReader union, CompileContext context, MemoryAccount memory) {
  QueryResult findHits(SearchRequest request, JsonNode suggestion) throws IOException {
    CompletionOptions options =
        CompletionOptions.parse(
            Json.MAPPER
                .createObjectNode()
                .<ObjectNode>setAll((ObjectNode) suggestion)
                .without(CompletionExclusions.KEY));
    CompletionExclusions exclusions =
        CompletionExclusions.parse(suggestion, context.schema().getDefinition().name());
    List<Hit> hits = new ArrayList<>();
    for (Completion completion :
        CompletionSearch.findCompletions(context, options, each -> isExcluded(each, exclusions))) {
      String id = union.readId(completion.document());
      UnionReader.Location location = union.locateDocument(completion.document());
      JsonNode text = TextNode.valueOf(completion.text());
      hits.add(
          new Hit(
              id,
              RoutingHash.compute(id),
              completion.score(),
              List.of(
                  FloatNode.valueOf(completion.score()),
                  text,
                  TextNode.valueOf(completion.context())),
              location.shardIndex(),
              location.document(),
              options.skipsDuplicates() ? text : null));
      memory.reserve(hits.getLast().estimateHeapBytes());
    }
    return new QueryResult(
        hits.size(),
        Float.NaN,
        hits.stream()
            .sorted(Hit.createComparator(request.sort()))
            .limit(request.getTopHitCount())
            .toList(),
        null,
        false);
  }

  private boolean isExcluded(Completion completion, CompletionExclusions exclusions) {
    try {
      return exclusions.texts().contains(completion.text())
          || (!exclusions.ids().isEmpty()
              && exclusions.ids().contains(union.readId(completion.document())));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
