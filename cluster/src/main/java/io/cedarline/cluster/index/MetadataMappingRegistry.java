package io.cedarline.cluster.index;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.routing.Failures;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.shard.MappingRegistry;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Stores new dynamic fields in the metadata group. Thread-safe. */
public record MetadataMappingRegistry(MetadataClient metadata) implements MappingRegistry {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * Below a coordinator's first attempt timeout, so that a lasting outage of the metadata group
   * yields refusals. Attempts that time out have unknown outcomes, and throttle the whole shard.
   */
  private static final Duration TIMEOUT_WITHOUT_LEASE = Duration.ofMillis(2500);

  @Override
  public CompletableFuture<IndexDefinition> compareAndSet(
      IndexDefinition proposed, UnaryOperator<IndexDefinition> extender) {
    List<IndexDefinition> known = listDefinitions(proposed.uuid());
    for (IndexDefinition current : known) {
      if (current.generation() == proposed.generation()
          && current.version() >= proposed.version()) {
        return completedFuture(current);
      }
    }
    return metadata
        .submit(
            new ReplaceDefinitions(extendGenerations(known, proposed, extender), false),
            metadata.isStateCurrent() ? TIMEOUT : TIMEOUT_WITHOUT_LEASE)
        .exceptionallyCompose(
            failure ->
                Failures.hasType(failure, ReplaceDefinitions.OUTDATED)
                    ? completedFuture(metadata.getState())
                    : failedFuture(createError(Failures.toCedarlineException(failure).getReason())))
        .thenCompose(
            _ ->
                listDefinitions(proposed.uuid()).equals(known)
                    ? failedFuture(
                        createError("generation " + proposed.generation() + " has ended"))
                    : compareAndSet(proposed, extender));
  }

  /** Returns the active definition first, or none for an unknown index. */
  private List<IndexDefinition> listDefinitions(UUID indexUuid) {
    return metadata
        .getState()
        .findIndex(indexUuid)
        .map(IndexMetadata::getDefinitions)
        .orElse(List.of());
  }

  /**
   * The pending generation gets a new version even without a new field, as the command requires.
   */
  private static List<IndexDefinition> extendGenerations(
      List<IndexDefinition> known,
      IndexDefinition proposed,
      UnaryOperator<IndexDefinition> extender) {
    for (IndexDefinition other : known) {
      if (other.generation() != proposed.generation()) {
        IndexDefinition extended = extender.apply(other);
        if (!extended.equals(known.getFirst())) {
          return List.of(proposed, other.withMappings(extended.mappingsJson()));
        }
      }
    }
    return List.of(proposed);
  }

  /** The mapping may still be stored, but the write that needed it was not appended. */
  private static CedarlineException createError(String reason) {
    return new CedarlineException(ErrorType.NO_QUORUM, "cannot add dynamic fields: " + reason);
  }
}
