package io.cedarline.shard.consumer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedStateTest {
  private static RangePositions createPositions(long position) {
    return RangePositions.of(HashRange.ALL, position);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 5})
  void cursorWithoutAnEpochEndsWithTheEventsOfTheFirstLevel(long firstLevelEventCount) {
    Random random = new Random(1);
    Epochs epochs =
        Epochs.EMPTY.beginEpoch(Epochs.generateFirstLevelId(random), firstLevelEventCount);
    epochs = epochs.beginEpoch(epochs.generateId(1_800_000_000_000L, random), firstLevelEventCount);
    FeedState state = new FeedState(0, 30, 1, List.of(), epochs);
    RangePositions laterPositions = createPositions(firstLevelEventCount + 1);

    state.requireEpochs("audit", createPositions(firstLevelEventCount), RangePositions.EMPTY);
    state.requireEpochs("audit", laterPositions, createPositions(Epochs.INITIAL_ID));
    assertThatThrownBy(() -> state.requireEpochs("audit", laterPositions, RangePositions.EMPTY))
        .hasMessageContaining("[POST /_feed/audit/_resolve?action=adopt]");
  }

  @Test
  void readsACursorLimitWithARefusedCursor() {
    BinaryWriter output = new BinaryWriter().writeVarLong(3).writeVarLong(10);
    createPositions(17).write(output.writeVarLong(1).writeUuid(new UUID(1, 1)));
    BinaryReader input = new BinaryReader(output.writeVarLong(10).writeVarLong(7).toByteArray());

    var refused = new CursorLimit.RefusedCursor(new UUID(1, 1), createPositions(17), 10);
    assertThat(CursorLimit.read(input, true))
        .isEqualTo(new CursorLimit(3, 10, List.of(refused), 7));
    input.expectEnd();
  }
}
