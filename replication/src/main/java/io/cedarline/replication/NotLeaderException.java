package io.cedarline.replication;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ShardId;
import org.jspecify.annotations.Nullable;

/** The replica does not lead its group, or cannot reach a leader. Nothing was appended. */
public final class NotLeaderException extends RuntimeException {
  private final @Nullable NodeId leaderHint;

  public NotLeaderException(ShardId shardId, @Nullable NodeId leaderHint) {
    super(
        "no local leader of group [" + shardId + "]; leader hint: " + leaderHint,
        null,
        false,
        false);
    this.leaderHint = leaderHint;
  }

  /** Returns the node that probably leads the group, or null if none is known. */
  public @Nullable NodeId getLeaderHint() {
    return leaderHint;
  }
}
