package io.cedarline.writecoordination;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.metadata.routing.Deadline;
import io.cedarline.metadata.routing.LeaderDirectory;
import io.cedarline.shard.ShardBudget;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.writecoordination.DocumentProtocol.FencedQuery;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the outcomes that an unanswered attempt has stored, if the leader refused the later ones
 * without a look at their keys. A write without an outcome stays unknown, because that attempt may
 * still be on its way. Thread-safe.
 */
record UnknownOutcomeFinder(LeaderDirectory directory, ShardBudget budget) {
  private record Lookup(PendingWrite write)
      implements ShardBatches.Part<FencedQuery, Optional<WriteOutcome>> {
    @Override
    public UUID getIndexUuid() {
      return write.getIndexUuid();
    }

    @Override
    public long getHash() {
      return write.getHash();
    }

    @Override
    public FencedQuery getRequest() {
      return new FencedQuery(write.getRequest().toOutcomeQuery(), 0);
    }

    @Override
    public void complete(Optional<WriteOutcome> response, boolean uncertain) {
      response
          .filter(outcome -> !(outcome instanceof WriteOutcome.Refused))
          .ifPresent(outcome -> write.complete(outcome, false));
    }

    /** The write keeps its unknown outcome. */
    @Override
    public void fail(CedarlineException error, boolean uncertain) {}
  }

  CompletableFuture<Void> resolveOutcomes(
      List<PendingWrite> writes, Deadline deadline, ReturnedSources sources) {
    return new ShardBatches<>(directory, DocumentProtocol.FIND_OUTCOMES.shardRpc(), deadline)
        .admitAll(
            writes.stream().filter(PendingWrite::isOutcomeUnknown).map(Lookup::new).toList(),
            budget,
            lookup -> lookup.write.getRequest().estimateByteCount(),
            (_, parts) -> sources.sendBatch(DocumentProtocol.FIND_OUTCOMES, parts, deadline));
  }
}
