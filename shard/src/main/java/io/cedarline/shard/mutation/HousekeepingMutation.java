package io.cedarline.shard.mutation;

import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.event.Origin;
import io.cedarline.shard.state.CopyJob;

/** A mutation that a shard leader starts by itself. It has no wire form and no client origin. */
public sealed interface HousekeepingMutation extends Mutation {
  /** Deletes the document if its current version has expired. */
  record Expire(String documentId) implements HousekeepingMutation {
    @Override
    public Origin getOrigin() {
      return Origin.EXPIRY;
    }
  }

  /** Restates a document after a split or rollover, if {@code job} still lacks it. */
  record JobCopy(String documentId, CopyJob job) implements HousekeepingMutation {
    @Override
    public Origin getOrigin() {
      return job.origin();
    }
  }

  /**
   * Restates a document for the snapshot of {@code consumer}, unless it has changed since the
   * start.
   */
  record SnapshotCopy(String documentId, ConsumerPosition consumer)
      implements HousekeepingMutation {
    @Override
    public Origin getOrigin() {
      return Origin.SNAPSHOT;
    }
  }
}
