package io.cedarline.feed;

import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.runtime.Futures;
import io.cedarline.shard.event.HistoryTrimmedException;

/** The error types of the feed API. */
public final class FeedErrors {
  public static final ErrorType INVALID_CURSOR = new ErrorType(400, "invalid_cursor_exception");
  public static final ErrorType CONSUMER_NOT_FOUND =
      new ErrorType(404, "consumer_not_found_exception");
  public static final ErrorType CONSUMER_EXISTS =
      new ErrorType(409, "resource_already_exists_exception");
  public static final ErrorType CONSUMER_PAUSED = new ErrorType(409, "consumer_paused_exception");
  public static final ErrorType HISTORY_TRIMMED = new ErrorType(410, "history_trimmed_exception");
  public static final ErrorType CONSUMER_NOT_READY =
      new ErrorType(503, "consumer_not_ready_exception");

  private FeedErrors() {}

  /** Returns a one-line description of {@code failure}, for a consumer's status. */
  public static String describeFailure(Throwable failure) {
    Throwable cause = Futures.unwrap(failure);
    return cause instanceof CedarlineException expected ? expected.getReason() : cause.toString();
  }

  /** Turns a read below the trim floor into a 410, and returns any other failure unchanged. */
  public static Throwable translateFailure(Throwable failure) {
    return Futures.unwrap(failure) instanceof HistoryTrimmedException trimmed
        ? new CedarlineException(HISTORY_TRIMMED, String.valueOf(trimmed.getMessage()), trimmed)
        : failure;
  }
}
