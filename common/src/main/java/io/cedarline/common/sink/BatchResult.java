package io.cedarline.common.sink;

import io.cedarline.common.id.RangePositions;
import org.jspecify.annotations.Nullable;

/**
 * A sink's answer to one batch.
 *
 * @param accepted whether the sink appended the batch
 * @param cursor the sink's durable position after the request, for exactly the batch's range
 * @param tokens the token of each part of {@code cursor} that has one; null if the sink stores no
 *     tokens
 */
public record BatchResult(
    boolean accepted, RangePositions cursor, @Nullable RangePositions tokens) {
  public BatchResult(boolean accepted, RangePositions cursor) {
    this(accepted, cursor, null);
  }

  /** Returns this result of {@code batch} for a sink that had {@code storedTokens} before it. */
  public BatchResult withTokens(SinkBatch batch, RangePositions storedTokens) {
    if (!accepted || batch.to() == batch.from()) {
      return new BatchResult(accepted, cursor, storedTokens.restrictTo(batch.range()));
    }
    return new BatchResult(true, cursor, RangePositions.of(batch.range(), batch.token()));
  }
}
