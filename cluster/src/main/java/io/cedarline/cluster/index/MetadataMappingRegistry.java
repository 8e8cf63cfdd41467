package io.cedarline.cluster.index;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.routing.Failures;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexDefinition;
import io.cedarline.shard.MappingRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Stores new dynamic fields in the metadata group. Thread-safe. */
public record MetadataMappingRegistry(MetadataClient metadata) implements MappingRegistry {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /**
   * Below a coordinator's first attempt timeout, so that a lasting outage of the metadata group
   * yields refusals. Attempts that time out have unknown outcomes, and throttle the whole shard.
   */
  private static final Duration TIMEOUT_WITHOUT_LEASE = Duration.ofMillis(2500);

  @Override
  public CompletableFuture<IndexDefinition> compareAndSet(IndexDefinition proposed) {
    Optional<IndexDefinition> superseding =
        findCurrent(proposed).filter(current -> current.version() >= proposed.version());
    if (superseding.isPresent()) {
      return completedFuture(superseding.get());
    }
    return metadata
        .submit(
            new ReplaceDefinitions(List.of(proposed), false),
            metadata.isStateCurrent() ? TIMEOUT : TIMEOUT_WITHOUT_LEASE)
        .exceptionallyCompose(
            failure ->
                Failures.hasType(failure, ReplaceDefinitions.OUTDATED)
                    ? completedFuture(metadata.getState())
                    : failedFuture(createError(Failures.toCedarlineException(failure).getReason())))
        .thenApply(
            _ ->
                findCurrent(proposed)
                    .orElseThrow(
                        () -> createError("generation " + proposed.generation() + " has ended")));
  }

  private Optional<IndexDefinition> findCurrent(IndexDefinition proposed) {
    return metadata
        .getState()
        .findIndex(proposed.uuid())
        .flatMap(index -> index.findDefinition(proposed.generation()));
  }

  /** The mapping may still be stored, but the write that needed it was not appended. */
  private static CedarlineException createError(String reason) {
    return new CedarlineException(ErrorType.NO_QUORUM, "cannot add dynamic fields: " + reason);
  }
}
