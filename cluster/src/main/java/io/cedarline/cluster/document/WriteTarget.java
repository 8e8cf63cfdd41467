package io.cedarline.cluster.document;

import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.cluster.state.WriteHistory;
import io.cedarline.common.error.CedarlineException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The write index of a name, with what each of its items needs.
 *
 * @param stateVersion the version of the cluster state that resolved the name
 * @param legacyFenceVersions the fence of each current or former write index with legacy ids
 * @param latestSwitchMillis when an alias last left {@code index}; empty below feature level 2
 * @param refusal if not null, the name has no write index: {@code index} is the latest former one,
 *     and a write without a stored outcome gets this error
 */
record WriteTarget(
    IndexMetadata index,
    long stateVersion,
    int featureLevel,
    WriteHistory history,
    Map<UUID, Long> legacyFenceVersions,
    OptionalLong latestSwitchMillis,
    boolean keyRequired,
    int copyCount,
    @Nullable Refusal refusal) {
  /**
   * While {@code isFencePending}, an earlier attempt can commit after the lookup of its key. If
   * {@code isCreationDeferred}, a write without a stored outcome creates the index instead.
   */
  record Refusal(CedarlineException error, boolean isFencePending, boolean isCreationDeferred) {}

  /** Returns when the name left the index with {@code indexUuid}, or the maximum if it has not. */
  long getSwitchMillis(UUID indexUuid) {
    return findLatestSwitch(history.formerIndices().stream(), indexUuid).orElse(Long.MAX_VALUE);
  }

  static OptionalLong findLatestSwitch(
      Stream<WriteHistory.FormerIndex> formerIndices, UUID indexUuid) {
    return formerIndices
        .filter(former -> former.uuid().equals(indexUuid))
        .mapToLong(WriteHistory.FormerIndex::switchMillis)
        .max();
  }

  /** Returns the names of the current write index and of the former ones. */
  List<String> listIndexNames() {
    return Stream.concat(
            Stream.of(index.name()),
            history.formerIndices().stream().map(WriteHistory.FormerIndex::name))
        .toList();
  }
}
