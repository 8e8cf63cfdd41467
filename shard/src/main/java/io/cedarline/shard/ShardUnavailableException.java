package io.cedarline.shard;

/**
 * A replica did not take a request, and appended nothing for it. The caller refreshes its route and
 * retries. A replica that merely is not the leader raises {@code NotLeaderException} instead.
 */
public final class ShardUnavailableException extends RuntimeException {
  private final boolean split;

  public ShardUnavailableException(String message, boolean split) {
    super(message, null, false, false);
    this.split = split;
  }

  /** Returns whether the shard has certainly split, so that its children own its range. */
  public boolean isSplit() {
    return split;
  }
}
