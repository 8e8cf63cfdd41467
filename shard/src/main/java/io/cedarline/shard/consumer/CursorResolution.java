package io.cedarline.shard.consumer;

import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.RangePositions;
import java.util.Locale;

/**
 * An operator's decision about the cursors of one consumer that the cluster cannot verify. It maps
 * to JSON.
 *
 * @param adoptedSinkPositions the positions that the consumer's sink may report without a token
 */
public record CursorResolution(Action action, RangePositions adoptedSinkPositions) {
  public static final ErrorType UNVERIFIED_CURSOR =
      new ErrorType(409, "unverified_cursor_exception");

  /** What the operator asserts. */
  public enum Action {
    /** The consumer has received the events before its cursor. */
    ADOPT,
    /** It needs each restored event that no verified cursor has passed. */
    REPLAY,
    /** It needs no restored event. */
    SKIP;

    /** Returns the request that selects this action, for an error message. */
    public String formatRequest(String consumerName) {
      return "[POST /_feed/%s/_resolve?action=%s]"
          .formatted(consumerName, name().toLowerCase(Locale.ROOT));
    }
  }
}
