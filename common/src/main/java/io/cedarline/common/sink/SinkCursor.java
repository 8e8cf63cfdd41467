package io.cedarline.common.sink;

import io.cedarline.common.id.RangePositions;

/** The comparison that makes delivery exactly-once and fences old leaders. */
public final class SinkCursor {
  private SinkCursor() {}

  /**
   * Accepts {@code batch} only if its whole range is at the batch's {@code from}. The sink must
   * then store the events and merge the result's cursor into {@code stored} in one durable step,
   * before it answers.
   *
   * @param stored the sink's cursor for the feed, with gaps where nothing was delivered
   */
  public static BatchResult compare(RangePositions stored, SinkBatch batch) {
    RangePositions current =
        stored
            .restrictTo(batch.range())
            .mergeByMaximum(RangePositions.of(batch.range(), batch.start()));
    return current.equals(RangePositions.of(batch.range(), batch.from()))
        ? new BatchResult(true, RangePositions.of(batch.range(), batch.to()))
        : new BatchResult(false, current);
  }
}
