package io.cedarline.metadata.index;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.metadata.state.ClusterState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Changes indices and aliases. Thread-safe. Each call is atomic, and a 4xx changes nothing. Read
 * indices through {@code MetadataClient.resolve} and {@code IndexNames}.
 */
public interface IndexAdministration {
  /**
   * Creates an index, and completes with whether all its shards took writes within {@code timeout}
   * ({@code shards_acknowledged}).
   *
   * @param body the request body: optional {@code settings}, {@code mappings} and {@code aliases}
   */
  CompletableFuture<Boolean> createIndex(String name, ObjectNode body, Duration timeout);

  /**
   * Creates an index with default settings unless the name exists, and yields a state that has it.
   */
  CompletableFuture<ClusterState> createIfMissing(String name, Duration timeout);

  /** Validates the body of {@link #createIndex}. It builds analyzers, so it may take long. */
  CreateIndex parseCreation(String name, ObjectNode body);

  /**
   * Deletes the indices that {@code expression} names, and completes with whether that was fenced
   * within {@code timeout} ({@code acknowledged}). Fails with a 409 if one has consumers.
   */
  CompletableFuture<Boolean> deleteIndices(
      String expression, boolean ignoreUnavailable, Duration timeout);

  /**
   * As {@link #deleteIndices}, but also fails with a 409 if a former write index holds undated
   * idempotency keys, and with a 503 if that cannot be checked. It also fails with a 409 if no key
   * time floor can cover the dated keys of an index.
   */
  CompletableFuture<Boolean> deleteIndicesAfterKeyCheck(
      String expression, boolean ignoreUnavailable, Duration timeout);

  /** Merges {@code mappings}, and completes once every shard validates writes against them. */
  CompletableFuture<Void> putMappings(String expression, ObjectNode mappings, Duration timeout);

  /** Changes dynamic settings, and completes once every shard has logged them. */
  CompletableFuture<Void> updateSettings(String expression, ObjectNode settings, Duration timeout);

  /** Applies all {@code actions} in one step, and completes as {@link #deleteIndices} does. */
  CompletableFuture<Boolean> updateAliases(List<AliasAction> actions, Duration timeout);

  /** As {@link #updateAliases}, with the check of {@link #deleteIndicesAfterKeyCheck}. */
  CompletableFuture<Boolean> updateAliasesAfterKeyCheck(
      List<AliasAction> actions, Duration timeout);

  /**
   * Completes with whether all changes to the aliases of an index were fenced within {@code
   * timeout}.
   */
  CompletableFuture<Boolean> awaitAliases(String indexName, Duration timeout);
}
