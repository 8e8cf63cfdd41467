package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;
import java.util.List;

/**
 * The highest position that a consumer's sink may report. Each leader logs one before its first
 * entry, unless one is active, and removes it once the sink has reported a position within it.
 *
 * @param version orders the changes of one consumer's limit, and the rewinds of its position
 */
public record CursorLimit(long version, long maxPosition) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  public static final CursorLimit NONE = new CursorLimit(0, UNLIMITED);

  /**
   * Skips the reserved fields, in which release 0.3.0 stored refused cursors and the highest
   * position without a token.
   */
  public static CursorLimit read(BinaryReader input, boolean hasReservedFields) {
    CursorLimit limit = new CursorLimit(input.readVarLong(), input.readVarLong());
    if (hasReservedFields) {
      input.readList(in -> List.of(in.readUuid(), RangePositions.read(in), in.readVarLong()));
      input.readVarLong();
    }
    return limit;
  }

  public void write(BinaryWriter output, boolean hasReservedFields) {
    output.writeVarLong(version).writeVarLong(maxPosition);
    if (hasReservedFields) {
      output.writeVarLong(0).writeVarLong(UNLIMITED);
    }
  }

  public boolean isActive() {
    return maxPosition != UNLIMITED;
  }

  public CursorLimit withMaxPosition(long position) {
    return new CursorLimit(version + 1, position);
  }

  public CursorLimit withoutMaxPosition() {
    return withMaxPosition(UNLIMITED);
  }

  /** Returns {@code other} if its version is higher, and otherwise this limit. */
  public CursorLimit selectLatest(CursorLimit other) {
    return other.version > version ? other : this;
  }
}
