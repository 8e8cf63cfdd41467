package io.cedarline.cluster.document;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.Failures;
import io.cedarline.cluster.routing.LeaderDirectory;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.common.index.Limits;
import io.cedarline.shard.Document;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Reads documents from their shard leaders. Thread-safe. */
record GetCoordinator(MetadataClient metadata, LeaderDirectory directory) {
  /** One document of a request, which stores its answer in {@code results[position]}. */
  private record PendingGet(IndexMetadata index, String id, GetResult[] results, int position)
      implements ShardBatches.Part<DocumentProtocol.Get, Optional<Document>> {

    @Override
    public UUID getIndexUuid() {
      return index.uuid();
    }

    @Override
    public long getHash() {
      return RoutingHash.compute(id);
    }

    @Override
    public DocumentProtocol.Get getRequest() {
      return new DocumentProtocol.Get(id, Limits.MAX_REQUEST_BYTES / results.length);
    }

    @Override
    public void complete(Optional<Document> document, boolean uncertain) {
      results[position] = new GetResult(index.name(), id, document.orElse(null), null);
    }

    /** A read has no outcome that could be unknown. */
    @Override
    public void fail(CedarlineException error, boolean uncertain) {
      CedarlineException failure =
          error.getType().equals(ErrorType.OUTCOME_UNKNOWN)
              ? new CedarlineException(
                  ErrorType.NO_QUORUM, "no shard leader answered the read before its timeout")
              : error;
      results[position] = new GetResult(index.name(), id, null, failure);
    }
  }

  CompletableFuture<List<GetResult>> getDocuments(List<GetItem> items, Deadline deadline) {
    Map<String, CompletableFuture<IndexMetadata>> indices = new LinkedHashMap<>();
    for (GetItem item : items) {
      indices.computeIfAbsent(
          item.index(), name -> metadata.resolve(state -> IndexNames.resolveSingle(state, name)));
    }
    GetResult[] results = new GetResult[items.size()];
    return CompletableFuture.allOf(indices.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCompose(
            _ ->
                new ShardBatches<>(directory, DocumentProtocol.GET, deadline)
                    .sendAll(prepareGets(items, indices, results), false))
        .thenApply(_ -> Arrays.asList(results));
  }

  private static List<PendingGet> prepareGets(
      List<GetItem> items,
      Map<String, CompletableFuture<IndexMetadata>> indices,
      GetResult[] results) {
    List<PendingGet> gets = new ArrayList<>(items.size());
    for (int i = 0; i < items.size(); i++) {
      GetItem item = items.get(i);
      CompletableFuture<IndexMetadata> index = Objects.requireNonNull(indices.get(item.index()));
      if (index.isCompletedExceptionally()) {
        CedarlineException failure = Failures.toCedarlineException(index.exceptionNow());
        results[i] = new GetResult(item.index(), item.documentId(), null, failure);
      } else {
        gets.add(new PendingGet(index.resultNow(), item.documentId(), results, i));
      }
    }
    return gets;
  }
}
