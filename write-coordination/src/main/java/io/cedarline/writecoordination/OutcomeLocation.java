package io.cedarline.writecoordination;

import java.util.UUID;

/**
 * An index and an id under which an earlier request may have stored the outcome of a write.
 *
 * @param keyTimeBound a time above that of every dated key that was used there
 * @param fenceVersion the fence that the shard must log before the lookup, or 0
 * @param isUnlisted whether it is unknown if the index ever got writes to the name
 */
record OutcomeLocation(
    UUID indexUuid,
    String indexName,
    IdDerivation derivation,
    long keyTimeBound,
    long fenceVersion,
    boolean isUnlisted) {
  OutcomeLocation(
      UUID indexUuid,
      String indexName,
      IdDerivation derivation,
      long keyTimeBound,
      long fenceVersion) {
    this(indexUuid, indexName, derivation, keyTimeBound, fenceVersion, false);
  }
}
