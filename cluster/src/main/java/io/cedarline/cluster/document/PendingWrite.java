package io.cedarline.cluster.document;

import io.cedarline.cluster.state.IndexMetadata;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One item of a write request, from validation to its outcome. The request's futures hand it from
 * thread to thread.
 */
final class PendingWrite implements ShardBatches.Part<ClientMutation, WriteOutcome> {
  /** A resolved index, with what each of its items needs. */
  record Target(IndexMetadata index, boolean keyRequired, int copyCount) {}

  private final WriteItem item;
  private @Nullable Target target;
  private @Nullable ClientMutation mutation;
  private @Nullable WriteOutcome outcome;
  private long hash;

  PendingWrite(WriteItem item) {
    this.item = item;
  }

  WriteItem getItem() {
    return item;
  }

  boolean isAnswered() {
    return outcome != null;
  }

  boolean isPrepared() {
    return mutation != null;
  }

  boolean isOutcomeUnknown() {
    return outcome instanceof WriteOutcome.Refused refused
        && refused.type().equals(ErrorType.OUTCOME_UNKNOWN);
  }

  boolean isSaved() {
    return outcome instanceof WriteOutcome.Saved;
  }

  void prepare(Target resolved, MutationFactory factory) {
    target = resolved;
    mutation = factory.createMutation(item, resolved.index.uuid(), resolved.keyRequired);
    hash = RoutingHash.compute(mutation.documentId());
  }

  IndexMetadata getIndex() {
    return Objects.requireNonNull(target).index;
  }

  @Override
  public UUID getIndexUuid() {
    return getIndex().uuid();
  }

  @Override
  public long getHash() {
    return hash;
  }

  @Override
  public ClientMutation getRequest() {
    return Objects.requireNonNull(mutation);
  }

  @Override
  public void complete(WriteOutcome response, boolean uncertain) {
    if (response instanceof WriteOutcome.Refused refused) {
      fail(refused.toException(), uncertain);
    } else {
      outcome = response;
    }
  }

  /** Any status but 504 promises that the write was not applied, so it needs certainty. */
  @Override
  public void fail(CedarlineException error, boolean uncertain) {
    ErrorType type = error.getType();
    if (uncertain && !type.equals(ErrorType.OUTCOME_UNKNOWN)) {
      outcome =
          new WriteOutcome.Refused(
              ErrorType.OUTCOME_UNKNOWN,
              "an attempt may have been applied, and the last one failed: " + error.getReason());
    } else if (!uncertain && type.status() > 500) {
      outcome = new WriteOutcome.Refused(ErrorType.NO_QUORUM, error.getReason());
    } else {
      outcome = new WriteOutcome.Refused(type, error.getReason());
    }
  }

  WriteResult toResult(int quorumSize, boolean refreshed) {
    return new WriteResult(
        target == null ? item.index() : target.index.name(),
        mutation == null ? item.documentId() : mutation.documentId(),
        Objects.requireNonNull(outcome),
        target == null ? 0 : target.copyCount,
        quorumSize,
        refreshed);
  }
}
