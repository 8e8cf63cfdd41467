package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CheckpointTest {
  @Test
  void skippedRowsMayHaveBeenWrittenUnlikeRejectedRows() {
    Checkpoint batch =
        Checkpoint.createInitial("/a.csv", "", LoadState.createLegacy(0, "/a.csv", 0))
            .beginBatch(1);
    RowCounts rejectedRow = new RowCounts(0, 0, 1, 0);
    RowCounts skippedRow = new RowCounts(0, 0, 0, 1);
    assertThat(batch.finishBatch(rejectedRow).mayHaveWritten()).isFalse();
    assertThat(batch.finishBatch(skippedRow).mayHaveWritten()).isTrue();
  }
}
