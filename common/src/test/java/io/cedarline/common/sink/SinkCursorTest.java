package io.cedarline.common.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinkCursorTest {
  private static final HashRange LOWER = HashRange.ALL.divide(2).getFirst();
  private static final HashRange UPPER = HashRange.ALL.divide(2).getLast();

  private static SinkBatch createBatch(HashRange range, long from, long to) {
    return new SinkBatch(range, 5, from, to, List.of());
  }

  @Test
  void emptySinkStandsAtTheRegisteredStart() {
    assertThat(SinkCursor.compare(RangePositions.EMPTY, createBatch(LOWER, 5, 9)))
        .isEqualTo(new BatchResult(true, RangePositions.of(LOWER, 9)));
    assertThat(SinkCursor.compare(RangePositions.EMPTY, createBatch(LOWER, 6, 9)))
        .isEqualTo(new BatchResult(false, RangePositions.of(LOWER, 5)));
  }

  @Test
  void refusesRepeatedOverlappingAndSkippingBatches() {
    RangePositions stored = RangePositions.of(LOWER, 10);
    for (SinkBatch batch :
        List.of(createBatch(LOWER, 5, 10), createBatch(LOWER, 9, 12), createBatch(LOWER, 11, 12))) {
      assertThat(SinkCursor.compare(stored, batch)).isEqualTo(new BatchResult(false, stored));
    }
  }

  @Test
  void childContinuesFromTheCursorOfItsParent() {
    assertThat(SinkCursor.compare(RangePositions.of(HashRange.ALL, 10), createBatch(UPPER, 10, 14)))
        .isEqualTo(new BatchResult(true, RangePositions.of(UPPER, 14)));
  }

  @Test
  void parentIsRefusedOnceOneChildHasMoved() {
    RangePositions stored = RangePositions.of(UPPER, 14);
    assertThat(SinkCursor.compare(stored, createBatch(HashRange.ALL, 5, 8)))
        .isEqualTo(new BatchResult(false, stored.mergeByMaximum(RangePositions.of(LOWER, 5))));
  }
}
