package io.cedarline.search.execution;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.search.aggregation.Aggregated;
import io.cedarline.search.request.SearchRequest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Merges the results of a node's shards into that of the node. The searching thread owns it. */
final class ShardResults {
  private final SearchRequest request;
  private final Comparator<Hit> order;
  private List<Hit> hits = List.of();
  private long matchCount;
  private float maxScore = Float.NaN;
  private byte @Nullable [] aggregations;
  private boolean timedOut;

  ShardResults(SearchRequest request) {
    this.request = request;
    order = Hit.createComparator(request.sort());
  }

  /** Returns the request for the next shard, which counts only up to the rest of the limit. */
  SearchRequest createNextRequest() {
    int limit = request.totalHitsLimit();
    return limit == SearchRequest.EXACT_TOTAL_HITS
        ? request
        : request.withTotalHitsLimit(
            (int) Math.max(SearchRequest.NO_TOTAL_HITS, limit - matchCount));
  }

  /** {@code targetIndices} maps the targets of {@code result} to those of the node. */
  void addResult(QueryResult result, IntUnaryOperator targetIndices) {
    hits =
        mergeHits(
            result.hits().stream()
                .map(hit -> hit.withTargetIndex(targetIndices.applyAsInt(hit.targetIndex())))
                .toList());
    matchCount += result.matchCount();
    timedOut |= result.timedOut();
    if (Float.isNaN(maxScore) || result.maxScore() > maxScore) {
      maxScore = result.maxScore();
    }
  }

  /** {@code aggregated} covers all shards, and so comes last. */
  void addAggregations(Aggregated aggregated, boolean hasTimedOut) {
    aggregations = aggregated.partialResult();
    timedOut |= hasTimedOut;
    if (request.postFilter() == null) {
      matchCount = aggregated.matchCount();
    }
  }

  /** Compares only the heads, as a coordinator does: hits beyond a rescored window are unsorted. */
  private List<Hit> mergeHits(List<Hit> added) {
    List<Hit> merged = new ArrayList<>();
    Set<JsonNode> groups = new HashSet<>();
    int oldIndex = 0;
    int addedIndex = 0;
    while (merged.size() < request.getTopHitCount()
        && (oldIndex < hits.size() || addedIndex < added.size())) {
      boolean takesOld =
          addedIndex == added.size()
              || (oldIndex < hits.size()
                  && order.compare(hits.get(oldIndex), added.get(addedIndex)) <= 0);
      Hit hit = takesOld ? hits.get(oldIndex++) : added.get(addedIndex++);
      if (hit.collapseKey() == null || groups.add(hit.collapseKey())) {
        merged.add(hit);
      }
    }
    return merged;
  }

  long estimateHeapBytes() {
    return hits.stream().mapToLong(Hit::estimateHeapBytes).sum();
  }

  QueryResult toQueryResult() {
    return new QueryResult(matchCount, maxScore, hits, aggregations, timedOut);
  }
}
