package io.cedarline.shard.event;

import io.cedarline.common.id.ShardId;

/** A read asked for events below the shard's trim floor. */
public final class HistoryTrimmedException extends RuntimeException {
  public HistoryTrimmedException(ShardId shard, long requestedSequence, long floorSequence) {
    super(
        "shard [%s] retains events from sequence number %d, but the cursor is at %d"
            .formatted(shard, floorSequence, requestedSequence));
  }
}
