package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import java.util.UUID;

/**
 * A cursor that a sink reported although no leader had sent beyond {@code maxPosition}. It stays
 * refused after the shard has delivered past it to another sink.
 *
 * @param sinkId derived from the sink's URL and topic
 */
public record RefusedCursor(UUID sinkId, RangePositions positions, long maxPosition) {
  static RefusedCursor read(BinaryReader input) {
    return new RefusedCursor(input.readUuid(), RangePositions.read(input), input.readVarLong());
  }

  /** Returns whether {@code cursor}, which covers {@code range}, is the refused one. */
  public boolean matches(HashRange range, RangePositions cursor) {
    return cursor.findMaximum().orElseThrow() > maxPosition
        && cursor.equals(positions.restrictTo(range));
  }

  void write(BinaryWriter output) {
    positions.write(output.writeUuid(sinkId));
    output.writeVarLong(maxPosition);
  }
}
