package io.cedarline.client;

import org.jspecify.annotations.Nullable;

/** What became of a write, after all retries. */
public sealed interface WriteResult {
  Write write();

  /** A write that the cluster has carried out. */
  sealed interface Success extends WriteResult {}

  /**
   * A majority has the write on disk, and it is one event in every feed.
   *
   * @param refreshTimedOut whether searches may still miss it, although its {@link Refresh} asked
   *     to wait
   */
  record Saved(
      Write write, String id, long version, long seqNo, String eventId, boolean refreshTimedOut)
      implements Success {
    public Saved(Write write, String id, long version, long seqNo, String eventId) {
      this(write, id, version, seqNo, eventId, false);
    }
  }

  /** There was nothing to do, as for the delete of a missing document. There is no event. */
  record Unchanged(Write write) implements Success {}

  /** Any other result. */
  sealed interface Failure extends WriteResult {
    /** Returns the last error. */
    ErrorDetails error();
  }

  /** The cluster refused this write itself, as with a version conflict or a mapping error. */
  record Rejected(Write write, ErrorDetails error) implements Failure {}

  /** No attempt was applied, because the cluster was unavailable or refused the whole request. */
  record NotApplied(Write write, ErrorDetails error) implements Failure {}

  /** An attempt may have been applied, or may still be. Send the same {@link Write} again. */
  record Unknown(Write write, ErrorDetails error) implements Failure {}

  /**
   * The cause of a failure.
   *
   * @param status the HTTP status, or 0 if there was no response
   * @param type {@code error.type}, if the cluster sent one
   */
  record ErrorDetails(int status, @Nullable String type, String reason) {}
}
