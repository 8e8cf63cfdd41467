package io.cedarline.simulation.history;

import static io.cedarline.common.simulation.InvariantViolation.check;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.cedarline.common.error.ErrorType;
import io.cedarline.shard.mutation.WriteOutcome;
import io.cedarline.shard.mutation.WriteOutcome.Failed;
import io.cedarline.shard.mutation.WriteOutcome.Refused;
import io.cedarline.shard.mutation.WriteOutcome.Saved;
import io.cedarline.writecoordination.WriteItem;
import java.util.Set;

/** One client write over all its attempts. Times are virtual nanoseconds. */
public final class WriteRecord {
  /** The field in which a body carries {@link #number}. */
  public static final String NUMBER_FIELD = "write";

  private static final String KEY_EXPIRED = "idempotency_key_expired_exception";
  private static final Set<Integer> STATE_DEPENDENT_STATUSES = Set.of(400, 404, 409);
  private static final Set<Integer> NOT_APPLIED_STATUSES = Set.of(429, 503);

  public final int number;
  public final WriteItem item;

  /** The source or partial source; null for a delete. */
  public final ObjectNode body;

  public final long startNanos;

  /** The first final outcome, or null. */
  WriteOutcome outcome;

  long endNanos = Long.MAX_VALUE;

  /** The attempts that were not certainly refused. */
  private int openAttemptCount;

  private boolean hasAttempts;
  private boolean keyExpired;

  WriteRecord(int number, WriteItem item, ObjectNode body, long startNanos) {
    this.number = number;
    this.item = item;
    this.body = body;
    this.startNanos = startNanos;
  }

  public boolean hasOutcome() {
    return outcome != null;
  }

  /** Returns whether a retry is pointless. */
  public boolean isSettled() {
    return hasOutcome() || keyExpired;
  }

  public boolean isSaved() {
    return outcome instanceof Saved;
  }

  boolean mayHaveEvent() {
    return hasOutcome() ? isSaved() : openAttemptCount > 0;
  }

  public boolean hasAttempts() {
    return hasAttempts;
  }

  public void recordAttempt() {
    hasAttempts = true;
    openAttemptCount++;
  }

  public void recordResponse(WriteOutcome response, long nowNanos) {
    switch (response) {
      case Refused refused -> recordRefusal(refused.type(), response);
      case Failed failed when !STATE_DEPENDENT_STATUSES.contains(failed.type().status()) ->
          recordRefusal(failed.type(), response);
      default -> {
        check(
            outcome == null || outcome.equals(response),
            Invariant.P2_EXACTLY_ONCE,
            "a retry of {} got {}",
            this,
            response);
        outcome = response;
        endNanos = Math.min(endNanos, nowNanos);
      }
    }
  }

  private void recordRefusal(ErrorType type, WriteOutcome response) {
    keyExpired |= type.name().equals(KEY_EXPIRED);
    if (NOT_APPLIED_STATUSES.contains(type.status()) || type.name().equals(KEY_EXPIRED)) {
      openAttemptCount--;
    } else {
      check(
          type.name().equals(ErrorType.OUTCOME_UNKNOWN.name())
              && type.status() == (item.idempotencyKey() == null ? 500 : 504),
          Invariant.NO_UNEXPECTED_ERRORS,
          "{} got {}",
          this,
          response);
    }
  }

  @Override
  public String toString() {
    return "write %d (%s of %s, key %s, started at %d ms, outcome %s)"
        .formatted(
            number,
            item.operation().getClass().getSimpleName(),
            item.documentId(),
            item.idempotencyKey(),
            startNanos / 1_000_000,
            outcome);
  }
}
