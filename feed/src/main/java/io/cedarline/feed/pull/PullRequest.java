package io.cedarline.feed.pull;

import io.cedarline.common.id.HashRange;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A client's read.
 *
 * @param cursor null to start at the committed position
 * @param slice null for the scope of the cursor, or for all hashes without one
 * @param maxWait how long to wait if there is no event
 */
public record PullRequest(
    @Nullable String cursor,
    @Nullable HashRange slice,
    int maxEventCount,
    Duration maxWait,
    BooleanSupplier isAbandoned) {
  public PullRequest(
      @Nullable String cursor, @Nullable HashRange slice, int maxEventCount, Duration maxWait) {
    this(cursor, slice, maxEventCount, maxWait, () -> false);
  }

  /** Returns a request whose wait ends once {@code condition} holds. */
  public PullRequest withAbandonment(BooleanSupplier condition) {
    return new PullRequest(cursor, slice, maxEventCount, maxWait, condition);
  }
}
