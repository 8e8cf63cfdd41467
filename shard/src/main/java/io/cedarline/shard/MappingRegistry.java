package io.cedarline.shard;

import io.cedarline.common.index.IndexDefinition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Lets shard leaders agree on the types of new dynamic fields. Thread-safe. */
@FunctionalInterface
public interface MappingRegistry {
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
