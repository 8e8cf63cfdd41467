package io.cedarline.relay;

import java.time.Duration;
import org.apache.kafka.clients.admin.TransactionState;

/**
 * Decides how long a fenced relay waits for a newer one to commit its session record, because a new
 * producer epoch would fence that relay in turn. The relay's thread owns it.
 */
final class TakeoverTimer {
  private static final long INITIAL_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMinutes(16).toNanos();

  private long timeoutNanos = INITIAL_TIMEOUT_NANOS;
  private long fencedNanos;
  private boolean isFenced;

  void recordFencing(long nowNanos) {
    if (nowNanos - fencedNanos > 2 * MAX_TIMEOUT_NANOS) {
      timeoutNanos = INITIAL_TIMEOUT_NANOS;
    }
    fencedNanos = nowNanos;
    isFenced = true;
  }

  boolean isFenced() {
    return isFenced;
  }

  /** Returns whether to keep waiting, given the coordinator's {@code state}. */
  boolean continueWaiting(TransactionState state, long nowNanos) {
    switch (state) {
      case COMPLETE_ABORT, COMPLETE_COMMIT -> isFenced = false;
      // The transaction's own timeout ends these states.
      case ONGOING, PREPARE_ABORT, PREPARE_COMMIT, PREPARE_EPOCH_FENCE -> {}
      default -> {
        // A dead successor looks like a slow one, which gets more time at its next attempt.
        if (nowNanos - fencedNanos >= timeoutNanos) {
          timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
          isFenced = false;
        }
      }
    }
    return isFenced;
  }
}
