package io.cedarline.cluster.document;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.cedarline.cluster.document.PendingWrite.Target;
import io.cedarline.cluster.document.ShardBatches.Part;
import io.cedarline.cluster.index.IndexAdministration;
import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.Failures;
import io.cedarline.cluster.routing.LeaderDirectory;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.index.IndexSettings;
import io.cedarline.common.runtime.Futures;
import io.cedarline.shard.ShardBudget;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.Operation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Resolves, admits and sends the items of write requests. Thread-safe. */
final class WriteCoordinator {
  private static final int MAX_CACHED_SETTINGS_COUNT = 1024;

  /** A shorter timeout says nothing about load, and must not throttle other clients. */
  private static final Duration MIN_THROTTLING_TIMEOUT = Duration.ofMillis(100);

  /** What the items that share one resolution of their index have in common. */
  private record TargetName(String name, boolean requiresAlias) {
    static TargetName of(WriteItem item) {
      return new TargetName(item.index(), item.requiresAlias());
    }
  }

  private final MetadataClient metadata;
  private final IndexAdministration indices;
  private final LeaderDirectory directory;
  private final RefreshCoordinator refreshes;
  private final ShardBudget budget;
  private final WriteThrottle throttle;
  private final LoadingCache<String, IndexSettings> settingsByJson =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_SETTINGS_COUNT)
          .executor(Runnable::run)
          .build(IndexSettings::fromJson);

  WriteCoordinator(
      MetadataClient metadata,
      IndexAdministration indices,
      LeaderDirectory directory,
      RefreshCoordinator refreshes,
      ShardBudget budget,
      WriteThrottle throttle) {
    this.throttle = throttle;
    this.metadata = metadata;
    this.indices = indices;
    this.directory = directory;
    this.refreshes = refreshes;
    this.budget = budget;
  }

  CompletableFuture<List<WriteResult>> write(
      List<WriteItem> items, MutationFactory factory, RefreshPolicy refresh, Deadline deadline) {
    List<PendingWrite> writes = items.stream().map(PendingWrite::new).toList();
    Map<TargetName, Boolean> createsIndexByName = new LinkedHashMap<>();
    for (PendingWrite write : writes) {
      WriteItem item = write.getItem();
      try {
        factory.validate(item);
        boolean createsIndex = !(item.operation() instanceof Operation.Delete);
        createsIndexByName.merge(TargetName.of(item), createsIndex, Boolean::logicalOr);
      } catch (CedarlineException e) {
        write.fail(e, false);
      }
    }
    Map<TargetName, CompletableFuture<Target>> targets = new LinkedHashMap<>();
    createsIndexByName.forEach(
        (name, creates) ->
            targets.put(name, resolveIndex(name, creates, deadline).thenApply(this::createTarget)));
    return CompletableFuture.allOf(targets.values().toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .thenCompose(_ -> sendWrites(prepareWrites(writes, targets, factory), deadline))
        .thenCompose(_ -> finishWrites(writes, refresh, deadline));
  }

  private CompletableFuture<IndexMetadata> resolveIndex(
      TargetName target, boolean creates, Deadline deadline) {
    String name = target.name();
    if (target.requiresAlias()) {
      return metadata.resolve(state -> IndexNames.resolveAliasForWrite(state, name));
    }
    return metadata
        .resolve(
            state ->
                creates && !state.containsName(name)
                    ? Optional.<IndexMetadata>empty()
                    : Optional.of(IndexNames.resolveForWrite(state, name)))
        .thenCompose(
            index ->
                index.isPresent()
                    ? completedFuture(index.get())
                    : indices
                        .createIfMissing(name, deadline.getRemaining())
                        .thenApply(state -> IndexNames.resolveForWrite(state, name)));
  }

  private Target createTarget(IndexMetadata index) {
    IndexSettings settings = settingsByJson.get(index.definition().settingsJson());
    return new Target(index, settings.isIdempotencyRequired(), settings.getReplicaCount() + 1);
  }

  private static List<PendingWrite> prepareWrites(
      List<PendingWrite> writes,
      Map<TargetName, CompletableFuture<Target>> targets,
      MutationFactory factory) {
    List<PendingWrite> prepared = new ArrayList<>(writes.size());
    for (PendingWrite write : writes) {
      if (write.isAnswered()) {
        continue;
      }
      CompletableFuture<Target> target =
          Objects.requireNonNull(targets.get(TargetName.of(write.getItem())));
      if (target.isCompletedExceptionally()) {
        write.fail(Failures.toCedarlineException(target.exceptionNow()), false);
        continue;
      }
      try {
        write.prepare(target.resultNow(), factory);
        prepared.add(write);
      } catch (CedarlineException e) {
        write.fail(e, false);
      }
    }
    return prepared;
  }

  private CompletableFuture<Void> sendWrites(List<PendingWrite> writes, Deadline deadline) {
    ShardBatches<ClientMutation, WriteOutcome> batches =
        new ShardBatches<>(directory, DocumentProtocol.WRITE, deadline);
    return CompletableFuture.allOf(
        batches.groupByShard(writes, false).entrySet().stream()
            .map(batch -> admitBatch(batches, batch.getKey(), batch.getValue()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> admitBatch(
      ShardBatches<ClientMutation, WriteOutcome> batches,
      ShardId shard,
      List<Part<ClientMutation, WriteOutcome>> parts) {
    long byteCount = parts.stream().mapToLong(part -> part.getRequest().estimateByteCount()).sum();
    return budget
        .admit(shard, byteCount, () -> sendThrottled(batches, shard, parts))
        .exceptionallyCompose(
            failure -> {
              // A batch that was sent reports its errors through its parts.
              if (failure instanceof CedarlineException rejection) {
                parts.forEach(part -> part.fail(rejection, false));
                return completedFuture(null);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Void> sendThrottled(
      ShardBatches<ClientMutation, WriteOutcome> batches,
      ShardId shard,
      List<Part<ClientMutation, WriteOutcome>> parts) {
    if (!throttle.tryAcquire(shard)) {
      CedarlineException rejection =
          new CedarlineException(
              ErrorType.REJECTED,
              "writes to shard [" + shard.range() + "] are timing out; retry after a delay");
      parts.forEach(part -> part.fail(rejection, false));
      return completedFuture(null);
    }
    boolean canThrottle = batches.deadline().getRemaining().compareTo(MIN_THROTTLING_TIMEOUT) >= 0;
    return batches
        .sendBatch(shard, parts, false)
        .whenComplete(
            (_, _) ->
                throttle.release(
                    shard,
                    canThrottle
                        && parts.getFirst() instanceof PendingWrite write
                        && write.isOutcomeUnknown()));
  }

  /** A failed refresh does not change an outcome: the write is saved either way. */
  private CompletableFuture<List<WriteResult>> finishWrites(
      List<PendingWrite> writes, RefreshPolicy policy, Deadline deadline) {
    if (policy == RefreshPolicy.NONE) {
      return completedFuture(writes.stream().map(write -> createResult(write, false)).toList());
    }
    LeaderDirectory.ShardLookup lookup = directory.createLookup();
    Map<ShardId, CompletableFuture<Boolean>> refreshesByShard = new HashMap<>();
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (PendingWrite write : writes) {
      ShardId shard =
          write.isSaved()
              ? lookup.findShard(write.getIndexUuid(), write.getHash()).orElse(null)
              : null;
      CompletableFuture<Boolean> refreshed =
          shard == null
              ? completedFuture(false)
              : refreshesByShard.computeIfAbsent(
                  shard,
                  _ ->
                      refreshes
                          .refresh(write.getIndex(), shard.range(), policy, deadline)
                          .handle((_, failure) -> failure == null));
      results.add(refreshed.thenApply(confirmed -> createResult(write, confirmed)));
    }
    return Futures.collectAll(results);
  }

  private WriteResult createResult(PendingWrite write, boolean refreshed) {
    int quorumSize =
        write.isPrepared()
            ? metadata
                .getState()
                .findRoute(write.getIndexUuid(), write.getHash())
                .map(route -> route.membership().getQuorumSize())
                .orElse(1)
            : 0;
    return write.toResult(quorumSize, refreshed);
  }
}
