package io.cedarline.writecoordination;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.ShardId;
import io.cedarline.metadata.routing.CallResult;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.metadata.routing.ShardRpc;
import io.cedarline.shard.ShardBudget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.ToLongFunction;

/**
 * Sends the per-document parts of one request as one batch per shard, and regroups a batch whose
 * shard has split. Parts keep their order within a batch. Every part is answered exactly once.
 */
record ShardBatches<Q, R>(
    LeaderDirectory directory, ShardRpc<List<Q>, List<R>> rpc, Deadline deadline) {

  /**
   * The part of a request that concerns one document. In both callbacks, {@code uncertain} tells
   * whether an attempt whose answer is unknown may have taken effect.
   */
  interface Part<Q, R> {
    UUID getIndexUuid();

    long getHash();

    Q getRequest();

    /** Returns whether the client can safely repeat this part after an unknown outcome. */
    default boolean isRepeatable() {
      return true;
    }

    void complete(R response, boolean uncertain);

    void fail(CedarlineException error, boolean uncertain);
  }

  /** Groups {@code parts} by shard, and fails those whose index no longer exists. */
  <P extends Part<?, ?>> Map<ShardId, List<P>> groupByShard(List<P> parts, boolean uncertain) {
    Map<ShardId, List<P>> batches = new LinkedHashMap<>();

    LeaderDirectory.ShardLookup lookup = directory.createLookup();
    for (P part : parts) {
      Optional<ShardId> shard = lookup.findShard(part.getIndexUuid(), part.getHash());
      if (shard.isPresent()) {
        batches.computeIfAbsent(shard.get(), _ -> new ArrayList<>()).add(part);
      } else {
        part.fail(LeaderDirectory.createUnknownIndexError(part.getIndexUuid()), uncertain);
      }
    }
    return batches;
  }

  CompletableFuture<Void> sendAll(List<? extends Part<Q, R>> parts, boolean uncertain) {
    return CompletableFuture.allOf(
        groupByShard(parts, uncertain).entrySet().stream()
            .map(batch -> sendBatch(batch.getKey(), batch.getValue(), uncertain))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Passes each shard's parts to {@code sender}, or fails them if {@code budget} has no room. */
  <P extends Part<?, ?>> CompletableFuture<Void> admitAll(
      List<P> parts,
      ShardBudget budget,
      ToLongFunction<P> byteCounter,
      BiFunction<ShardId, List<P>, CompletableFuture<Void>> sender) {
    List<CompletableFuture<Void>> results = new ArrayList<>();
    for (Map.Entry<ShardId, List<P>> entry : groupByShard(parts, false).entrySet()) {
      ShardId shard = entry.getKey();
      List<P> batch = entry.getValue();
      long byteCount = batch.stream().mapToLong(byteCounter).sum();
      results.add(
          budget
              .admit(shard, byteCount, parts.size() == 1, () -> sender.apply(shard, batch))
              .exceptionallyCompose(failure -> handleRejection(batch, failure)));
    }
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
  }

  /** A batch that was sent reports its errors through its parts. */
  private CompletableFuture<Void> handleRejection(
      List<? extends Part<?, ?>> parts, Throwable failure) {
    if (failure instanceof CedarlineException rejection) {
      parts.forEach(part -> part.fail(rejection, false));
      return completedFuture(null);
    }
    return CompletableFuture.failedFuture(failure);
  }

  CompletableFuture<Void> sendBatch(
      ShardId shard, List<? extends Part<Q, R>> parts, boolean uncertain) {
    List<Q> requests = parts.stream().map(Part::getRequest).toList();
    return directory
        .callIfAvailable(
            shard, rpc, requests, deadline, uncertain, parts.stream().allMatch(Part::isRepeatable))
        .thenCompose(result -> handleResult(parts, result));
  }

  private CompletableFuture<Void> handleResult(
      List<? extends Part<Q, R>> parts, CallResult<List<R>> result) {
    switch (result) {
      case CallResult.Split<List<R>> split -> {
        return sendAll(parts, split.uncertain());
      }
      case CallResult.Failed<List<R>> failed ->
          parts.forEach(part -> part.fail(failed.error(), failed.uncertain()));
      case CallResult.Completed<List<R>> completed -> {
        for (int i = 0; i < parts.size(); i++) {
          parts.get(i).complete(completed.value().get(i), completed.uncertain());
        }
      }
    }
    return completedFuture(null);
  }
}
