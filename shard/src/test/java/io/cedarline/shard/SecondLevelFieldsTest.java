package io.cedarline.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.command.ShardCommand;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.mutation.Fingerprint;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fields that only release 0.3.0 acts on keep their meaning while it can still lead. */
class SecondLevelFieldsTest {
  private static final UUID CONSUMER = new UUID(1, 1);

  /** Returns the command of 0.3.0 that sets a limit with one refused cursor and requires tokens. */
  private static byte[] encodeReleasedLimit(long version, long maxPosition) {
    BinaryWriter output = new BinaryWriter().writeByte(21).writeUuid(CONSUMER);
    output
        .writeVarLong(version)
        .writeVarLong(maxPosition)
        .writeVarLong(1)
        .writeUuid(new UUID(2, 2));
    RangePositions.of(HashRange.ALL, 900).write(output);
    return output.writeVarLong(40).writeVarLong(7).toByteArray();
  }

  @Test
  void nextCursorLimitKeepsTheRefusedCursorsAndTheTokenRequirement() {
    var stored =
        (ShardCommand.SetCursorLimit)
            ShardCommand.read(new BinaryReader(encodeReleasedLimit(3, 50)));
    BinaryWriter output = new BinaryWriter();

    new ShardCommand.SetCursorLimit(CONSUMER, stored.limit().withMaxPosition(100)).write(output);

    assertThat(output.toByteArray()).isEqualTo(encodeReleasedLimit(4, 100));
  }

  @Test
  void firstAcceptedCursorBeginsTheTokenRequirement() {
    CursorLimit accepted = CursorLimit.NONE.withMaxPosition(10).withoutMaxPosition();

    assertThat(accepted.maxTokenlessPosition()).isEqualTo(10);
    assertThat(accepted.withMaxPosition(99).withoutMaxPosition().maxTokenlessPosition())
        .isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 1234, 8F69C800000004D2",
    "true, 1234, 8F69CC00000004D2",
    "false, -1, 8F69CBFFFFFFFFFF"
  })
  void fingerprintHasTheSwitchTimeBelowItsTag(
      boolean isLookup, long switchMillis, String expectedBits) {
    assertThat(new Fingerprint(5, 6).withShortName("live", isLookup, switchMillis).low())
        .isEqualTo(Long.parseUnsignedLong(expectedBits, 16));
  }
}
