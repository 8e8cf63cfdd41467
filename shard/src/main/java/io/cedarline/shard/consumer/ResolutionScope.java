package io.cedarline.shard.consumer;

import io.cedarline.common.id.HashRange;
import io.cedarline.shard.consumer.CursorResolution.Action;
import java.util.List;
import java.util.Locale;

/** The refusals that one decision of an operator answers. It maps to JSON. */
public record ResolutionScope(Cause cause, HashRange range) {
  /** Why the cluster cannot tell which events a consumer has received. */
  public enum Cause {
    /** A cursor exists, but may follow other events than the shard's. */
    UNVERIFIED_CURSOR,
    /** No cursor shows whether the consumer has received the restored events. */
    MISSING_CURSOR;

    public boolean accepts(Action action) {
      return action != (this == UNVERIFIED_CURSOR ? Action.SKIP : Action.ADOPT);
    }

    public String getApiName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /**
   * Limits the requests that {@code refusal} advises to its cause and to {@code range}. A shard
   * advises them without a scope, because it does not know the reader's slice.
   */
  public static String narrowRequests(String refusal, String consumerName, HashRange range) {
    Cause cause =
        refusal.contains(Action.SKIP.formatRequest(consumerName))
            ? Cause.MISSING_CURSOR
            : Cause.UNVERIFIED_CURSOR;
    String parameters =
        "&cause=" + cause.getApiName() + (range.equals(HashRange.ALL) ? "" : "&range=" + range);
    String narrowed = refusal;
    for (Action action : List.of(Action.values())) {
      narrowed =
          narrowed.replace(
              action.formatRequest(consumerName), action.formatRequest(consumerName, parameters));
    }
    return narrowed;
  }

  boolean contains(ResolutionScope other) {
    return cause == other.cause && range.contains(other.range);
  }

  boolean overlaps(ResolutionScope other) {
    return cause == other.cause && range.overlaps(other.range);
  }
}
