package io.cedarline.replication.group;

import io.cedarline.raft.LogEntry;
import io.cedarline.raft.RaftMessage.Append;
import java.time.Duration;

/**
 * Limits the entries that a follower stores while its disk has no usable space. Writes continue on
 * the majority, and would otherwise take the reserve that the node's other groups need. The loop
 * owns it.
 */
final class FullDiskQuota {
  /** The quota, as a share of {@code minUsableDiskBytes}. */
  private static final double QUOTA_SHARE = 1.0 / 64;

  /** A group that commits nothing without this follower for this long needs it. */
  private static final Duration RENEWAL_DELAY = Duration.ofSeconds(1);

  private final NodeContext context;
  private long storedBytes;
  private long lastAdmissionNanos;

  FullDiskQuota(NodeContext context) {
    this.context = context;
  }

  /** Returns whether a log that ends at {@code lastIndex} may store {@code append}. */
  boolean admitAppend(Append append, long lastIndex) {
    long minUsableBytes = context.settings().minUsableDiskBytes();
    if (minUsableBytes == 0 || context.logStore().getUsableBytes() > 0) {
      storedBytes = 0;
      return true;
    }
    long nowNanos = context.runtime().getClock().getNanoTime();
    if (storedBytes > QUOTA_SHARE * minUsableBytes) {
      // A keep-alive has no commit index.
      if (append.isKeepAlive()
          || append.commitIndex() > lastIndex
          || nowNanos - lastAdmissionNanos < RENEWAL_DELAY.toNanos()) {
        return false;
      }
      storedBytes = 0;
    }
    lastAdmissionNanos = nowNanos;
    storedBytes += append.entries().stream().mapToLong(LogEntry::estimateByteCount).sum();
    return true;
  }
}
