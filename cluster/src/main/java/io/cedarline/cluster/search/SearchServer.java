package io.cedarline.cluster.search;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarline.cluster.search.SearchMessages.FetchRequest;
import io.cedarline.cluster.search.SearchMessages.QueryRequest;
import io.cedarline.cluster.search.SearchMessages.QueryResponse;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.NodeId;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.transport.Transport;
import io.cedarline.shard.DocumentRead;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Admits the queries and fetches of all coordinators, this node's included. Thread-safe. */
final class SearchServer {
  private final SearchQueue queue;
  private final NodeSearcher searcher;
  private final CacheGrants grants;
  private final Clock clock;
  private final CancelledSearches cancelled = new CancelledSearches();

  /** Registers its handlers with {@code transport}. */
  SearchServer(
      Transport transport,
      SearchQueue queue,
      NodeSearcher searcher,
      CacheGrants grants,
      Clock clock) {
    this.grants = grants;
    this.queue = queue;
    this.searcher = searcher;
    this.clock = clock;
    transport.register(SearchMessages.QUERY, this::executeQuery);
    transport.register(SearchMessages.FETCH, (_, request) -> fetchDocuments(request));
    transport.register(SearchMessages.PING, (_, _) -> completedFuture(Empty.INSTANCE));
    transport.register(
        SearchMessages.CANCEL,
        (_, searchId) -> {
          cancelled.add(searchId);
          return completedFuture(Empty.INSTANCE);
        });
  }

  CompletableFuture<QueryResponse> executeQuery(NodeId coordinator, QueryRequest request) {
    if (request.usesCache()) {
      grants.grant(coordinator);
    }
    long deadlineNanos = clock.getNanoTime() + request.timeoutNanos();
    BooleanSupplier isCancelled = cancelled.watch(request.searchId());
    return queue.submitQuery(
        () -> {
          if (isCancelled.getAsBoolean()) {
            throw SearchErrors.createCancelledError();
          }
          return searcher.executeQuery(
              request,
              () -> isCancelled.getAsBoolean() || clock.getNanoTime() - deadlineNanos >= 0);
        });
  }

  CompletableFuture<List<DocumentRead>> fetchDocuments(FetchRequest request) {
    return queue.submitContinuation(() -> searcher.fetchDocuments(request));
  }
}
