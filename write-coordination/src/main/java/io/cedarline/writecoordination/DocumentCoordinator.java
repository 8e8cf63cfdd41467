package io.cedarline.writecoordination;

import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.metadata.state.IndexMetadata;
import io.cedarline.shard.mutation.IdempotencyKey;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The public document API of a node. Thread-safe; no method blocks. It validates ids, keys and
 * sizes, derives ids, keys and fingerprints, and creates a missing index on the first write. Writes
 * and gets report errors per item; their futures fail only on an internal error.
 */
public interface DocumentCoordinator {
  Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Completes with the result of one write.
   *
   * @param credentialCheck runs after each resolution of the index; a {@code CedarlineException}
   *     from it fails the write
   */
  CompletableFuture<WriteResult> write(
      WriteItem item, RefreshPolicy refresh, Duration timeout, Runnable credentialCheck);

  /**
   * Completes with one result per item, in order.
   *
   * @param requestKey the {@code Idempotency-Key} header, which covers items without a key
   * @param credentialCheck as for a single write
   * @param memory holds the documents that updates return; without room, a shard's items are
   *     refused
   */
  CompletableFuture<List<WriteResult>> writeBulk(
      List<WriteItem> items,
      @Nullable String requestKey,
      RefreshPolicy refresh,
      Duration timeout,
      Runnable credentialCheck,
      MemoryReservation memory);

  /**
   * Reads documents linearizably, and completes with one result per item, in order. Fails if {@code
   * memory} has no room for them.
   */
  CompletableFuture<List<GetResult>> getDocuments(
      List<GetItem> items, Duration timeout, MemoryReservation memory);

  /**
   * Completes, with the number of replicas that confirmed, once no search can miss a write to
   * {@code index} that was acknowledged before the call. A replica that does not confirm delays it
   * by at most {@code index.search.max_staleness}. Fails if a shard has no leader within {@code
   * timeout}.
   */
  CompletableFuture<Integer> refresh(IndexMetadata index, Duration timeout);

  /**
   * Like {@link #refresh}, which also completes if no replica of a shard can serve. This waits for
   * one that can, and fails after {@code timeout}.
   */
  CompletableFuture<Integer> makeSearchable(IndexMetadata index, Duration timeout);

  /**
   * Writes a batch of a by-query task, with one result per item, in order. Fingerprints omit the
   * preconditions, which the task chose and the client did not. No key is looked up in a former
   * write index.
   *
   * @param items writes to distinct documents, each with an {@code indexUuid}
   * @param generatedKey the key of the items without one, which another node can use again
   */
  CompletableFuture<List<WriteResult>> writeTaskBatch(
      List<WriteItem> items, IdempotencyKey generatedKey);
}
