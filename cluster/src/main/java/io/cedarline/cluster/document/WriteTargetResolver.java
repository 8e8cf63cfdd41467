package io.cedarline.cluster.document;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.cedarline.cluster.fence.Fences;
import io.cedarline.cluster.index.IndexAdministration;
import io.cedarline.cluster.metadata.MetadataClient;
import io.cedarline.cluster.routing.Deadline;
import io.cedarline.cluster.routing.Failures;
import io.cedarline.cluster.state.ClusterState;
import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.IndexNames;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.index.IndexSettings;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the write index of a name, and creates a missing index. Thread-safe. */
final class WriteTargetResolver {
  private static final int MAX_CACHED_SETTINGS_COUNT = 1024;

  /** What the items that share one resolution of their index have in common. */
  record TargetName(String name, boolean requiresAlias) {
    static TargetName of(WriteItem item) {
      return new TargetName(item.index(), item.requiresAlias());
    }
  }

  private final MetadataClient metadata;
  private final Fences fences;
  private final IndexAdministration indices;
  private final LoadingCache<String, IndexSettings> settingsByJson =
      Caffeine.newBuilder()
          .maximumSize(MAX_CACHED_SETTINGS_COUNT)
          .executor(Runnable::run)
          .build(IndexSettings::fromJson);

  WriteTargetResolver(MetadataClient metadata, Fences fences, IndexAdministration indices) {
    this.metadata = metadata;
    this.fences = fences;
    this.indices = indices;
  }

  /** Completes once the former write indices of the name accept no more writes to it. */
  CompletableFuture<WriteTarget> resolveTarget(
      TargetName target,
      boolean creates,
      boolean hasKeylessWrite,
      Runnable credentialCheck,
      Deadline deadline) {
    CompletableFuture<WriteTarget> resolution =
        resolveLocally(target, creates, credentialCheck, deadline);
    if (!hasKeylessWrite || metadata.isStateCurrent()) {
      return resolution;
    }
    // The refusal of a keyless write reaches no shard, so no fence would reveal outdated settings.
    return resolution.thenCompose(
        resolved ->
            resolved.keyRequired() && resolved.refusal() == null
                ? fences
                    .resolveForRead(
                        state -> state.findIndex(resolved.index().uuid()).stream().toList(),
                        IndexMetadata::getUuids)
                    .thenCompose(_ -> resolveLocally(target, creates, credentialCheck, deadline))
                : resolution);
  }

  private CompletableFuture<WriteTarget> resolveLocally(
      TargetName target, boolean creates, Runnable credentialCheck, Deadline deadline) {
    AtomicReference<ClusterState> lookupState = new AtomicReference<>();
    return findState(target, creates, credentialCheck, deadline, lookupState::set)
        .thenCompose(
            state ->
                fences
                    .awaitWriteHandover(state, target.name, deadline)
                    .thenApply(
                        _ ->
                            createTarget(
                                state,
                                target.name,
                                IndexNames.resolveForWrite(state, target.name),
                                null)))
        .exceptionally(
            failure ->
                createRefusingTarget(
                    lookupState.get(), target.name, Failures.toCedarlineException(failure)));
  }

  /**
   * Returns a target that only answers retries. Throws {@code error} if it is transient, or if
   * {@code name} has no former write index.
   */
  private WriteTarget createRefusingTarget(
      @Nullable ClusterState state, String name, CedarlineException error) {
    if (state == null || error.getType().status() >= ErrorType.REJECTED.status()) {
      throw error;
    }
    IndexMetadata formerIndex =
        state.getWriteHistory(name).formerIndices().stream()
            .findFirst()
            .flatMap(former -> state.findIndex(former.uuid()))
            .orElseThrow(() -> error);
    boolean isFencePending = state.hasPendingChange(change -> change.redirectsWrites(name));
    return createTarget(state, name, formerIndex, new WriteTarget.Refusal(error, isFencePending));
  }

  private CompletableFuture<ClusterState> findState(
      TargetName target,
      boolean creates,
      Runnable credentialCheck,
      Deadline deadline,
      Consumer<ClusterState> lookupListener) {
    return metadata
        .resolveWithState(
            state -> {
              lookupListener.accept(state);
              return findIndex(state, target, creates);
            })
        .thenCompose(
            resolved ->
                resolved.value().isPresent()
                    ? CompletableFuture.completedFuture(resolved.state())
                    : createIndex(target.name, credentialCheck, deadline));
  }

  /** No fence precedes a creation, so the credential is checked against the latest state. */
  private CompletableFuture<ClusterState> createIndex(
      String name, Runnable credentialCheck, Deadline deadline) {
    return metadata
        .readLatestState(deadline.getRemaining())
        .thenRun(credentialCheck)
        .thenCompose(_ -> indices.createIfMissing(name, deadline.getRemaining()));
  }

  private static Optional<IndexMetadata> findIndex(
      ClusterState state, TargetName target, boolean creates) {
    if (target.requiresAlias) {
      return Optional.of(IndexNames.resolveAliasForWrite(state, target.name));
    }
    return creates && !state.containsName(target.name)
        ? Optional.empty()
        : Optional.of(IndexNames.resolveForWrite(state, target.name));
  }

  private WriteTarget createTarget(
      ClusterState state, String name, IndexMetadata index, WriteTarget.@Nullable Refusal refusal) {
    IndexSettings settings = settingsByJson.get(index.definition().settingsJson());
    return new WriteTarget(
        index,
        state.version(),
        state.getWriteHistory(name),
        settings.isIdempotencyRequired(),
        settings.getReplicaCount() + 1,
        refusal);
  }
}
