package io.cedarline.writecoordination;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.id.RoutingHash;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.shard.ShardBudget;
import io.cedarline.shard.mutation.ClientMutation;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shardhost.write.StoredOutcomes;
import io.cedarline.writecoordination.DocumentProtocol.FencedQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Answers the retries among a request's writes from the former write indices of their names, and
 * from the ids that feature level 1 derived. Both are fenced, so a key without an outcome there
 * never gets one. Thread-safe.
 */
record FormerOutcomeFinder(LeaderDirectory directory, ShardBudget budget) {
  private record Lookup(PendingWrite write, OutcomeLocation location, ClientMutation mutation)
      implements ShardBatches.Part<FencedQuery, Optional<WriteOutcome>> {
    @Override
    public UUID getIndexUuid() {
      return location.indexUuid();
    }

    @Override
    public long getHash() {
      return RoutingHash.compute(mutation.documentId());
    }

    @Override
    public FencedQuery getRequest() {
      return new FencedQuery(mutation.toOutcomeQuery(), location.fenceVersion());
    }

    @Override
    public void complete(Optional<WriteOutcome> response, boolean uncertain) {
      if (location.variant() != null) {
        response
            .filter(
                outcome ->
                    !belongsToOtherWrite(outcome) && !(outcome instanceof WriteOutcome.Repeated))
            .ifPresent(this::completeFromVariant);
      } else if (location.isUnlisted()) {
        response
            .filter(outcome -> !belongsToOtherWrite(outcome))
            .ifPresent(this::completeFromUnlistedIndex);
      } else if (response.orElse(null) instanceof WriteOutcome.Refused refused
          && refused.type().equals(StoredOutcomes.KEY_EXPIRED)) {
        // Another location may still hold the outcome.
        write.raiseKeyTimeFloor(location.keyTimeBound());
      } else if (response.orElse(null) instanceof WriteOutcome.Refused refused
          && refused.type().equals(StoredOutcomes.KEY_AMBIGUOUS)) {
        write.recordAmbiguity(refused);
      } else {
        response.ifPresent(
            outcome -> write.completeFromFormerIndex(outcome, location.indexName(), mutation));
      }
    }

    /** An outcome of another name or of another request is no attempt of this write. */
    private static boolean belongsToOtherWrite(WriteOutcome outcome) {
      return switch (outcome) {
        case WriteOutcome.Refused refused ->
            refused.type().equals(StoredOutcomes.KEY_EXPIRED)
                || refused.type().equals(StoredOutcomes.KEY_AMBIGUOUS);
        case WriteOutcome.Failed failed -> failed.type().equals(StoredOutcomes.KEY_REUSED);
        default -> false;
      };
    }

    private void completeFromVariant(WriteOutcome outcome) {
      write.completeFromFormerIndex(outcome, location.indexName(), mutation);
    }

    private void completeFromUnlistedIndex(WriteOutcome outcome) {
      if (outcome instanceof WriteOutcome.Refused refused) {
        write.complete(refused, false);
      } else {
        write.recordAmbiguity(
            new WriteOutcome.Refused(
                StoredOutcomes.KEY_AMBIGUOUS,
                "[%s]: idempotency key [%s] has an outcome in index [%s], which may have been the write index of [%s] at feature level 1. Send a retry to that index, and a new write with a new key"
                    .formatted(
                        mutation.documentId(),
                        mutation.key().text(),
                        location.indexName(),
                        write.getItem().index())));
      }
    }

    /** An unanswered lookup has applied nothing. */
    @Override
    public void fail(CedarlineException error, boolean uncertain) {
      write.fail(
          new CedarlineException(
              error.getType(),
              "failed to look up the idempotency key %s of [%s]: %s"
                  .formatted(
                      location.derivation() == IdDerivation.CURRENT && location.variant() == null
                          ? "in a former write index"
                          : "among the earlier writes",
                      write.getItem().index(),
                      error.getReason())),
          false);
    }
  }

  /** Leaves those of the prepared {@code writes} unanswered that must still be sent. */
  CompletableFuture<Void> answerRetries(
      List<PendingWrite> writes, Deadline deadline, ReturnedSources sources) {
    return queryFormerIndices(writes, 0, deadline, sources);
  }

  /** Queries one former index per write at a time, which bounds the memory of a request. */
  private CompletableFuture<Void> queryFormerIndices(
      List<PendingWrite> writes, int position, Deadline deadline, ReturnedSources sources) {
    List<Lookup> lookups = new ArrayList<>();
    for (PendingWrite write : writes) {
      List<OutcomeLocation> locations = write.listFormerLocations();
      if (position < locations.size()) {
        OutcomeLocation location = locations.get(position);
        lookups.add(new Lookup(write, location, write.createFormerMutation(location)));
      }
    }
    if (lookups.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    // An unavailable shard must leave time for the writes that do not depend on it.
    Deadline lookupDeadline =
        Deadline.after(deadline.clock(), deadline.getRemaining().dividedBy(2));
    return new ShardBatches<>(directory, DocumentProtocol.FIND_OUTCOMES.shardRpc(), lookupDeadline)
        .admitAll(
            lookups,
            budget,
            lookup -> lookup.write.getRequest().estimateByteCount(),
            (shard, parts) ->
                sources.sendBatch(DocumentProtocol.FIND_OUTCOMES, parts, lookupDeadline))
        .thenCompose(
            _ -> queryFormerIndices(selectUnanswered(writes), position + 1, deadline, sources));
  }

  /** A refusal extends to the later writes of its document, so that a resend keeps their order. */
  private static List<PendingWrite> selectUnanswered(List<PendingWrite> writes) {
    record DocumentName(UUID indexUuid, String id) {}
    Map<DocumentName, WriteOutcome.Refused> refusals = new HashMap<>();
    List<PendingWrite> unanswered = new ArrayList<>();
    for (PendingWrite write : writes) {
      DocumentName document =
          new DocumentName(write.getIndexUuid(), write.getRequest().documentId());
      WriteOutcome.Refused earlierRefusal = refusals.get(document);
      if (write.isAnswered()) {
        write.findRefusal().ifPresent(refusal -> refusals.put(document, refusal));
      } else if (earlierRefusal != null) {
        write.complete(earlierRefusal, false);
      } else {
        unanswered.add(write);
      }
    }
    return unanswered;
  }
}
