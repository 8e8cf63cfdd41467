package io.cedarline.shard.consumer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.consumer.ResolutionScope.Cause;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's decisions about the cursors of one consumer that the cluster cannot verify. It maps
 * to JSON.
 *
 * @param action that of the last request
 * @param adoptedSinkPositions the positions that the consumer's sink may report without a token
 * @param decisions the oldest first. If it is empty, as it must be below feature level 4, {@code
 *     action} answers every cause that accepts it, in all ranges.
 */
public record CursorResolution(
    Action action,
    RangePositions adoptedSinkPositions,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Decision> decisions) {
  public static final ErrorType UNVERIFIED_CURSOR =
      new ErrorType(409, "unverified_cursor_exception");

  /** What the operator asserts. */
  public enum Action {
    /** The consumer has received the events before its cursor. */
    ADOPT,
    /** It needs each restored event that no verified cursor has passed. */
    REPLAY,
    /** It has received the restored events, although no cursor shows it. */
    SKIP;

    /** Returns the request that selects this action, for an error message. */
    public String formatRequest(String consumerName) {
      return formatRequest(consumerName, "");
    }

    String formatRequest(String consumerName, String furtherParameters) {
      return "[POST /_feed/%s/_resolve?action=%s%s]"
          .formatted(consumerName, name().toLowerCase(Locale.ROOT), furtherParameters);
    }
  }

  /** The answer to the refusals in {@code scope}. */
  public record Decision(ResolutionScope scope, Action action) {}

  public CursorResolution(Action action, RangePositions adoptedSinkPositions) {
    this(action, adoptedSinkPositions, List.of());
  }

  /** Returns null unless the latest decision that overlaps {@code scope} covers all of it. */
  public @Nullable Action findAction(ResolutionScope scope) {
    return listDecisions().reversed().stream()
        .filter(decision -> decision.scope.overlaps(scope))
        .findFirst()
        .filter(decision -> decision.scope.contains(scope))
        .map(Decision::action)
        .orElse(null);
  }

  /** Returns this resolution, after the decisions of {@code previous} that it does not replace. */
  public CursorResolution appendTo(@Nullable CursorResolution previous) {
    List<Decision> merged =
        new ArrayList<>(previous == null ? List.of() : previous.listDecisions());
    for (Decision decision : listDecisions()) {
      merged.removeIf(earlier -> decision.scope.contains(earlier.scope));
      merged.add(decision);
    }
    return new CursorResolution(action, adoptedSinkPositions, List.copyOf(merged));
  }

  private List<Decision> listDecisions() {
    return decisions.isEmpty()
        ? Stream.of(Cause.values())
            .filter(cause -> cause.accepts(action))
            .map(cause -> new Decision(new ResolutionScope(cause, HashRange.ALL), action))
            .toList()
        : decisions;
  }
}
