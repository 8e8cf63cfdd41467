package io.cedarline.cluster.feed;

/**
 * The progress of a consumer's snapshot in one or more shards. It maps to JSON.
 *
 * @param remainingHashCount the size of the hash ranges that are not scanned yet
 */
public record SnapshotStatus(State state, long remainingHashCount) {
  /** Also the status of a consumer that gets no snapshot. */
  static final SnapshotStatus COMPLETED = new SnapshotStatus(State.COMPLETED, 0);

  /** In rising order of precedence: a snapshot has the highest state of any of its shards. */
  public enum State {
    /** The consumer has acknowledged every copy. */
    COMPLETED,
    /** Every copy is logged. */
    DELIVERING,
    /** The unacknowledged log exceeds {@code index.feed.snapshot_window_bytes}. */
    WAITING_FOR_CONSUMER,
    SCANNING,
    WAITING_FOR_DISK_SPACE
  }

  SnapshotStatus combine(SnapshotStatus other) {
    return new SnapshotStatus(
        other.state.compareTo(state) > 0 ? other.state : state,
        remainingHashCount + other.remainingHashCount);
  }
}
