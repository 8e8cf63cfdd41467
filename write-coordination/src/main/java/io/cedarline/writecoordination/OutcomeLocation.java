package io.cedarline.writecoordination;

import io.cedarline.shard.mutation.Fingerprint;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * An index and an id under which an earlier request may have stored the outcome of a write.
 *
 * @param keyTimeBound a time above that of every dated key that was used there
 * @param fenceVersion the fence that the shard must log before the lookup, or 0
 * @param isUnlisted whether it is unknown if the index ever got writes to the name
 * @param variant null unless the earlier request would have had another key number or fingerprint
 */
record OutcomeLocation(
    UUID indexUuid,
    String indexName,
    IdDerivation derivation,
    long keyTimeBound,
    long fenceVersion,
    boolean isUnlisted,
    @Nullable Variant variant) {
  /** An outcome that does not match it belongs to another item, and says nothing about this one. */
  record Variant(int occurrence, Fingerprint fingerprint) {}

  OutcomeLocation(
      UUID indexUuid,
      String indexName,
      IdDerivation derivation,
      long keyTimeBound,
      long fenceVersion) {
    this(indexUuid, indexName, derivation, keyTimeBound, fenceVersion, false, null);
  }
}
