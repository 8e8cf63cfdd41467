package io.cedarline.cluster.search;

import io.cedarline.common.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers and failures whose ranges are disjoint, and together are the ranges that were asked. */
record Coverage(List<NodeAnswer> answers, List<SearchResponse.Failure> failures) {
  static Coverage combine(List<Coverage> parts) {
    return new Coverage(
        parts.stream().flatMap(part -> part.answers.stream()).toList(),
        parts.stream().flatMap(part -> part.failures.stream()).toList());
  }

  static CompletableFuture<Coverage> combineAll(List<CompletableFuture<Coverage>> parts) {
    return parts.size() == 1
        ? parts.getFirst()
        : Futures.collectAll(parts).thenApply(Coverage::combine);
  }
}
