package io.cedarline.cluster.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarline.cluster.search.SearchMessages.FetchRequest;
import io.cedarline.cluster.search.SearchMessages.QueryRequest;
import io.cedarline.cluster.search.SearchMessages.QueryResponse;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.json.JsonMemory;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.MemoryAccount;
import io.cedarline.common.runtime.MemoryPool;
import io.cedarline.common.transport.Transport;
import io.cedarline.shard.DocumentRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.lucene.index.QueryTimeout;

/** Admits the queries and fetches of all coordinators, this node's included. Thread-safe. */
final class SearchServer {
  private final MemoryPool pool;
  private final StoredReplies replies;
  private final SearchQueue queue;
  private final NodeSearcher searcher;
  private final CacheGrants grants;
  private final WarmUpGate gate;
  private final Clock clock;
  private final RunningQueries running;
  private final CancelledSearches cancelled;

  /** Registers its handlers with {@code transport}. */
  SearchServer(
      Transport transport,
      SearchQueue queue,
      NodeSearcher searcher,
      CacheGrants grants,
      MemoryPool pool,
      StoredReplies replies,
      WarmUpGate gate,
      CancelledSearches cancelled,
      Clock clock) {
    this.cancelled = cancelled;
    this.pool = pool;
    this.replies = replies;
    this.grants = grants;
    this.queue = queue;
    this.searcher = searcher;
    this.gate = gate;
    this.clock = clock;
    running = new RunningQueries(clock);
    transport.register(SearchMessages.QUERY, this::serveRemoteQuery);
    transport.register(SearchMessages.FETCH, (_, request) -> serveRemoteFetch(request));
    transport.register(
        SearchMessages.PING,
        (_, _) ->
            completedFuture(
                new SearchMessages.PingResponse(
                    running.listComputingSearches(), gate.getStatus())));
    transport.register(
        SearchMessages.COPY,
        (coordinator, request) -> {
          gate.submitCopy(
              request, copy -> enqueueQuery(queue, coordinator, copy, Function.identity()));
          return completedFuture(Empty.INSTANCE);
        });
    transport.register(
        SearchMessages.CANCEL,
        (_, searchId) -> {
          cancelled.add(searchId);
          return completedFuture(Empty.INSTANCE);
        });
  }

  private CompletableFuture<Reply<QueryResponse>> serveRemoteQuery(
      NodeId coordinator, QueryRequest request) {
    return holdRequest(
        JsonMemory.estimateTreeBytes(request.search().json()),
        () -> submitQuery(coordinator, request, this::createQueryReply));
  }

  private Reply<QueryResponse> createQueryReply(QueryResponse response) {
    return response.fitsInline()
        ? new Reply.Inline<>(response)
        : replies.storeReply(
            response, SearchMessages.QUERY_RESPONSE_CODEC, response.estimateHeapBytes());
  }

  private CompletableFuture<Reply<List<DocumentRead>>> serveRemoteFetch(FetchRequest request) {
    return holdRequest(
        request.estimateBodyBytes(), () -> submitFetch(request, this::createFetchReply));
  }

  private Reply<List<DocumentRead>> createFetchReply(List<DocumentRead> documents) {
    long byteCount = SearchMessages.sumSourceBytes(documents);
    return byteCount <= StoredReplies.CHUNK_BYTES
        ? new Reply.Inline<>(documents)
        : replies.storeReply(documents, SearchMessages.DOCUMENTS_CODEC, byteCount);
  }

  /** A search of many indices arrives, and is parsed, once for each. */
  private <T> CompletableFuture<T> holdRequest(
      long byteCount, Supplier<CompletableFuture<T>> handler) {
    MemoryAccount memory =
        pool.openAccount("queueing the search", SearchQueue.QUEUED_REQUEST_BYTES);
    memory.reserve(byteCount);
    return completedFuture(handler)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> memory.close());
  }

  CompletableFuture<QueryResponse> executeQuery(NodeId coordinator, QueryRequest request) {
    return submitQuery(coordinator, request, Function.identity());
  }

  private <T> CompletableFuture<T> submitQuery(
      NodeId coordinator, QueryRequest request, Function<QueryResponse, T> converter) {
    return gate.submitQuery(
        request,
        targetQueue -> enqueueQuery(targetQueue, coordinator, request, converter),
        declined -> enqueueQuery(queue, coordinator, declined, Function.identity()));
  }

  private <T> CompletableFuture<T> enqueueQuery(
      SearchQueue targetQueue,
      NodeId coordinator,
      QueryRequest request,
      Function<QueryResponse, T> converter) {
    if (request.usesCache()) {
      grants.grant(coordinator);
    }
    long arrivalNanos = clock.getNanoTime();
    long deadlineNanos = arrivalNanos + request.timeoutNanos();
    BooleanSupplier isCancelled = cancelled.watch(request.searchId());
    QueryTimeout timeout =
        () -> isCancelled.getAsBoolean() || clock.getNanoTime() - deadlineNanos >= 0;
    return targetQueue.submitQuery(
        request.isBatched(),
        () -> {
          if (isCancelled.getAsBoolean()) {
            throw SearchErrors.createCancelledError();
          }
          try (MemoryAccount memory = pool.openThreadAccount("collecting hits and aggregations")) {
            QueryResponse response =
                running.runQuery(
                    request.searchId(),
                    () ->
                        searcher.executeQuery(
                            request, clock.getNanoTime() - arrivalNanos, timeout, memory));
            if (response.unservedRanges().size() < request.ranges().size()) {
              gate.recordServedQuery(request.indexUuid());
            }
            return converter.apply(response);
          }
        });
  }

  CompletableFuture<List<DocumentRead>> fetchDocuments(FetchRequest request) {
    return submitFetch(request, Function.identity());
  }

  private <T> CompletableFuture<T> submitFetch(
      FetchRequest request, Function<List<DocumentRead>, T> converter) {
    return queue.submitContinuation(
        () -> {
          try (MemoryAccount memory = pool.openThreadAccount("fetching the hits")) {
            return converter.apply(searcher.fetchDocuments(request, memory));
          }
        });
  }
}
