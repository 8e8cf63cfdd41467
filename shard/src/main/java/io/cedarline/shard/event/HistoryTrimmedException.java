package io.cedarline.shard.event;

import io.cedarline.common.id.ShardId;
import java.time.Instant;

/** A read asked for events below the shard's trim floor. */
public final class HistoryTrimmedException extends RuntimeException {
  public HistoryTrimmedException(ShardId shard, long requestedSequence, long floorSequence) {
    super(
        "shard [%s] retains events from sequence number %d, but the cursor is at %d"
            .formatted(shard, floorSequence, requestedSequence));
  }

  public HistoryTrimmedException(ShardId shard, Instant requestedTime, Instant floorTime) {
    super(
        "shard [%s] no longer retains its events up to %s, but [start] is %s"
            .formatted(shard, floorTime, requestedTime));
  }
}
