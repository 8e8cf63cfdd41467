package io.cedarline.shard;

import io.cedarline.common.index.IndexDefinition;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Gives shard leaders the cluster's definitions of an index, and lets them agree on the types of
 * new dynamic fields. Thread-safe.
 */
public interface MappingRegistry {
  /**
   * Returns the definitions of the index's generations, with every change that was acknowledged
   * before this call. Empty if this node may have missed a change, or the index is deleted.
   */
  Optional<List<IndexDefinition>> findCurrentDefinitions(UUID indexUuid);

  /**
   * Stores {@code proposed} if the definition of the same index and generation (active, or pending
   * in a rollover) is at the preceding version. Completes with the definition of that generation
   * that is then current, whether or not it is the proposed one. Fails within a bounded time if the
   * metadata group has no leader or the generation no longer exists.
   *
   * <p>If the pending generation refuses every document that needs {@code proposed}, stores nothing
   * and completes with the pending definition.
   *
   * @param extender adds the fields of the same documents to the current definitions of the
   *     generations, which are stored in one change; any thread may call it
   */
  CompletableFuture<IndexDefinition> compareAndSet(
      IndexDefinition proposed, UnaryOperator<List<IndexDefinition>> extender);
}
