package io.cedarline.writecoordination;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.runtime.Clock;
import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.common.runtime.NodeRuntime;
import io.cedarline.metadata.fence.Fences;
import io.cedarline.metadata.group.MetadataClient;
import io.cedarline.metadata.index.IndexAdministration;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.metadata.routing.ShardRouter;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.shard.ShardBudget;
import io.cedarline.shard.mutation.IdempotencyKey;
import io.cedarline.shard.state.RetentionClock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Passes document requests to the coordinators of writes, gets and refreshes. Thread-safe. */
public final class RoutedDocumentCoordinator implements DocumentCoordinator {
  private final Clock clock;
  private final WriteCoordinator writes;
  private final GetCoordinator gets;
  private final RefreshCoordinator refreshes;

  /** Guarded by {@code this}. */
  private final RandomGenerator random;

  public RoutedDocumentCoordinator(
      NodeRuntime runtime,
      MetadataClient metadata,
      Fences fences,
      IndexAdministration indices,
      LeaderDirectory directory,
      ShardRouter router,
      RefreshCoordinator refreshes,
      long maxInFlightWriteBytes) {
    this.clock = runtime.getClock();
    this.random = runtime.createRandom();
    this.refreshes = refreshes;
    ShardBudget budget = new ShardBudget("writes", maxInFlightWriteBytes);
    writes =
        new WriteCoordinator(
            metadata, fences, indices, directory, refreshes, budget, new WriteThrottle(clock));
    gets = new GetCoordinator(metadata, fences, directory);
    DocumentProtocol.registerHandlers(router, fences);
  }

  @Override
  public CompletableFuture<WriteResult> write(
      WriteItem item, RefreshPolicy refresh, Duration timeout, Runnable credentialCheck) {
    MutationFactory factory = new MutationFactory(false, null, this::generateKey);
    return writes
        .write(List.of(item), factory, refresh, createWriteDeadline(timeout), credentialCheck, null)
        .thenApply(List::getFirst);
  }

  @Override
  public CompletableFuture<List<WriteResult>> writeBulk(
      List<WriteItem> items,
      @Nullable String requestKey,
      RefreshPolicy refresh,
      Duration timeout,
      Runnable credentialCheck,
      MemoryReservation memory) {
    MutationFactory factory = new MutationFactory(true, requestKey, this::generateKey);
    return writes.write(
        items, factory, refresh, createWriteDeadline(timeout), credentialCheck, memory);
  }

  @Override
  public CompletableFuture<List<WriteResult>> writeTaskBatch(
      List<WriteItem> items, IdempotencyKey generatedKey) {
    return writes.write(
        items,
        MutationFactory.createForTask(items, generatedKey),
        RefreshPolicy.NONE,
        createWriteDeadline(DEFAULT_TIMEOUT),
        () -> {},
        null);
  }

  private synchronized IdempotencyKey generateKey() {
    return IdempotencyKey.generate(clock.getEpochMillis(), random);
  }

  @Override
  public CompletableFuture<List<GetResult>> getDocuments(
      List<GetItem> items, Duration timeout, MemoryReservation memory) {
    return gets.getDocuments(items, Deadline.after(clock, timeout), memory);
  }

  /** Retries must end while a shard still remembers the outcome of the first attempt. */
  private Deadline createWriteDeadline(Duration timeout) {
    Duration limit = RetentionClock.GENERATED_KEY_RETENTION.dividedBy(2);
    return Deadline.after(clock, timeout.compareTo(limit) < 0 ? timeout : limit);
  }

  @Override
  public CompletableFuture<Integer> refresh(IndexMetadata index, Duration timeout) {
    return refreshes.refresh(index, Deadline.after(clock, timeout));
  }

  @Override
  public CompletableFuture<Integer> makeSearchable(IndexMetadata index, Duration timeout) {
    return refreshes.makeSearchable(
        index, HashRange.ALL, RefreshPolicy.IMMEDIATE, Deadline.after(clock, timeout));
  }
}
