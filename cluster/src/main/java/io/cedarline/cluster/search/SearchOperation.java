package io.cedarline.cluster.search;

import com.fasterxml.jackson.databind.JsonNode;
import io.cedarline.cluster.search.NodeAnswer.Candidate;
import io.cedarline.cluster.search.QueryFanOut.FetchMode;
import io.cedarline.cluster.search.SearchMessages.FetchItem;
import io.cedarline.cluster.search.SearchMessages.FetchRequest;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.common.runtime.Futures;
import io.cedarline.search.execution.Hit;
import io.cedarline.search.execution.QueryResult;
import io.cedarline.search.request.PointInTimeReference;
import io.cedarline.search.request.SearchRequest;
import io.cedarline.shard.DocumentRead;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The phases of one search over resolved indices: query, merge and fetch. Immutable. */
final class SearchOperation {
  /** The estimated heap of a hit, besides its source. */
  private static final int HIT_BYTES = 256;

  private final SearchContext context;
  private final SearchRequest request;
  private final List<IndexDefinition> indices;

  SearchOperation(SearchContext context, List<IndexDefinition> indices) {
    this.context = context;
    this.request = context.request();
    this.indices = indices;
  }

  CompletableFuture<SearchResponse> execute() {
    context
        .memory()
        .reserve(
            DocumentRead.estimateByteCount(request.size())
                + (long) HIT_BYTES * request.getTopHitCount());
    FetchMode mode = indices.size() == 1 ? FetchMode.INLINE_IF_SINGLE_NODE : FetchMode.LATER;
    return Coverage.combineAll(
            indices.stream()
                .map(index -> coverRanges(index, mode, List.of(HashRange.ALL)))
                .toList())
        .thenCompose(this::fetchPage);
  }

  private CompletableFuture<Coverage> coverRanges(
      IndexDefinition index, FetchMode mode, List<HashRange> ranges) {
    PointInTimeReference pointInTime = request.pointInTime();
    return pointInTime == null
        ? new QueryFanOut(context, index, mode).coverRanges(ranges)
        : PointInTimeFanOut.coverRanges(
            context, PointInTimeId.decode(pointInTime.id()), index, mode, ranges);
  }

  /**
   * Fetches the page's missing documents. If a fetch fails, a new answer replaces that node's, and
   * the page is merged again. Every fetch reserves memory, and gets a deferred document at the
   * second attempt, so this recursion ends.
   */
  private CompletableFuture<SearchResponse> fetchPage(Coverage coverage) {
    checkCompleteness(coverage);
    List<Candidate> page = mergePage(coverage.answers());
    List<Candidate> missing =
        request.needsDocuments()
            ? page.stream().filter(candidate -> candidate.findDocument() == null).toList()
            : List.of();
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(createResponse(coverage, page));
    }
    context.memory().reserve(computeFetchBytes(missing));
    List<CompletableFuture<Coverage>> parts = new ArrayList<>();
    parts.add(CompletableFuture.completedFuture(new Coverage(List.of(), coverage.failures())));
    for (NodeAnswer answer : coverage.answers()) {
      parts.add(
          fetchOrReplace(answer, missing.stream().filter(c -> c.answer().equals(answer)).toList()));
    }
    return Coverage.combineAll(parts).thenCompose(this::fetchPage);
  }

  /** Every document that is not known to be larger gets the same allowance. */
  private long computeFetchBytes(List<Candidate> candidates) {
    int allowance = DocumentRead.estimateByteCount(request.size()) / request.size();
    return candidates.stream()
        .mapToLong(candidate -> Math.max(allowance, candidate.getDeferredBytes()))
        .sum();
  }

  private void checkCompleteness(Coverage coverage) {
    boolean partialAccepted = context.options().allowPartialResults();
    if (!coverage.failures().isEmpty() && (!partialAccepted || coverage.answers().isEmpty())) {
      SearchResponse.Failure first = coverage.failures().getFirst();
      throw new CedarlineException(
          first.cause().getType(),
          "failed to search %d hash ranges; range [%s] of index [%s]: %s"
              .formatted(
                  coverage.failures().size(),
                  first.range(),
                  first.indexName(),
                  first.cause().getReason()));
    }
    if (!partialAccepted && isTimedOut(coverage)) {
      throw SearchErrors.createTimeoutError(request.timeout());
    }
  }

  private static boolean isTimedOut(Coverage coverage) {
    return coverage.answers().stream().anyMatch(answer -> answer.getResult().timedOut());
  }

  private List<Candidate> mergePage(List<NodeAnswer> answers) {
    List<Candidate> candidates = new ArrayList<>();
    for (NodeAnswer answer : answers) {
      for (int rank = 0; rank < answer.getResult().hits().size(); rank++) {
        candidates.add(new Candidate(answer, rank));
      }
    }
    candidates.sort(
        Comparator.comparing(Candidate::getHit, Hit.createComparator(request.sort()))
            .thenComparing(candidate -> candidate.answer().getIndex().name()));
    if (request.collapse() != null) {
      Set<JsonNode> groups = new HashSet<>();
      candidates.removeIf(candidate -> !groups.add(candidate.getHit().collapseKey()));
    }
    int end = Math.min(request.getTopHitCount(), candidates.size());
    return candidates.subList(Math.min(request.from(), end), end);
  }

  private CompletableFuture<Coverage> fetchOrReplace(
      NodeAnswer answer, List<Candidate> candidates) {
    Coverage unchanged = new Coverage(List.of(answer), List.of());
    if (candidates.isEmpty()) {
      return CompletableFuture.completedFuture(unchanged);
    }
    return sendFetch(answer, candidates)
        .thenApply(
            documents -> {
              for (int i = 0; i < candidates.size(); i++) {
                candidates.get(i).setDocument(documents.get(i));
              }
              return unchanged;
            })
        .exceptionallyCompose(
            failure ->
                SearchErrors.isClientError(SearchErrors.convertFailure(answer.getNode(), failure))
                    ? CompletableFuture.failedFuture(failure)
                    : coverRanges(answer.getIndex(), FetchMode.INLINE, answer.getRanges()));
  }

  /**
   * No other node has the answer's views, so a fetch that should be hedged is given up, unless its
   * documents are so large that a replacement would defer them again.
   */
  private CompletableFuture<List<DocumentRead>> sendFetch(
      NodeAnswer answer, List<Candidate> candidates) {
    List<FetchItem> items =
        candidates.stream()
            .map(
                candidate ->
                    new FetchItem(candidate.getHit().targetIndex(), candidate.getHit().id()))
            .toList();
    boolean isLarge = candidates.stream().anyMatch(candidate -> candidate.getDeferredBytes() > 0);
    CompletableFuture<List<DocumentRead>> documents = new CompletableFuture<>();
    Futures.forward(
        context
            .client()
            .send(
                answer.getNode(),
                SearchMessages.FETCH,
                new FetchRequest(
                    answer.getViews(),
                    items,
                    request.source(),
                    request.details() == null ? null : request,
                    computeFetchBytes(candidates)),
                context.getResponseTimeout(),
                () -> {
                  if (!isLarge) {
                    documents.completeExceptionally(
                        new CedarlineException(SearchErrors.UNAVAILABLE, "the fetch is late"));
                  }
                }),
        documents);
    return documents;
  }

  private SearchResponse createResponse(Coverage coverage, List<Candidate> page) {
    long matchCount = 0;
    float maxScore = Float.NaN;
    int shardCount = coverage.failures().size();
    List<byte[]> aggregations = new ArrayList<>();
    for (NodeAnswer answer : coverage.answers()) {
      QueryResult result = answer.getResult();
      matchCount += result.matchCount();
      shardCount += answer.getRanges().size();
      if (Float.isNaN(maxScore) || result.maxScore() > maxScore) {
        maxScore = result.maxScore();
      }
      if (result.aggregations() != null) {
        context.memory().reserve(result.aggregations().length);
        aggregations.add(result.aggregations());
      }
    }
    List<SearchResponse.FetchedHit> hits =
        page.stream()
            .map(
                candidate ->
                    new SearchResponse.FetchedHit(
                        candidate.answer().getIndex().name(),
                        candidate.getHit(),
                        candidate.findDocument()))
            .toList();
    return new SearchResponse(
        context.getElapsedTime().toMillis(),
        isTimedOut(coverage),
        shardCount,
        coverage.failures(),
        matchCount,
        maxScore,
        hits,
        aggregations);
  }
}
