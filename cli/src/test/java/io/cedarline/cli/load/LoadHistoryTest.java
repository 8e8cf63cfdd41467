package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.metadata.state.LoadRecord;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LoadHistoryTest {
  private static Checkpoint createLoad(int sequence, String... paths) {
    LoadRecord record =
        new LoadRecord(
            new UUID(0, sequence), "hash" + sequence, "a.csv", "", "", false, false, 0, null);
    return Checkpoint.createInitial(
            new LoadState(record, LoadState.Kind.RECORDED, sequence, Set.of(paths), false, null))
        .beginBatch(1);
  }

  @Test
  void aLoadIsReplacedOnceEachOfItsPathsHasALaterLoad() {
    List<Checkpoint> loads =
        List.of(createLoad(1, "a.csv"), createLoad(2, "a.csv", "b.csv"), createLoad(3, "a.csv"));
    LoadHistory history = new LoadHistory(loads);
    assertThat(loads)
        .map(load -> history.isReplaced(load.getRecord()))
        .containsExactly(true, false, false);
    assertThat(history.isReplaced(createLoad(0, "a.csv").getRecord())).isFalse();
  }
}
