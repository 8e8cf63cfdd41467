package io.cedarline.storage.log;

import io.cedarline.common.id.ShardId;

/** A read asked for an entry that was trimmed, or whose log was deleted or replaced. */
public final class LogTrimmedException extends RuntimeException {
  public LogTrimmedException(ShardId shard, long index) {
    super("the log of shard [" + shard + "] no longer holds index " + index);
  }
}
