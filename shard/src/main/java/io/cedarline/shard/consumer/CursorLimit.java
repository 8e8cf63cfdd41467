package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.RangePositions;
import java.util.List;
import java.util.UUID;

/**
 * The highest position that a consumer's sink may report. Each leader logs one before its first
 * entry, unless one is active, and removes it once the sink has reported a position within it.
 *
 * @param version orders the changes of one consumer's limit, and the rewinds of its position
 * @param refusedCursors only release 0.3.0 adds and reads them; they pass through unchanged
 * @param maxTokenlessPosition a leader of 0.3.0 accepts a cursor without its token up to this
 *     position
 */
public record CursorLimit(
    long version, long maxPosition, List<RefusedCursor> refusedCursors, long maxTokenlessPosition) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  public static final CursorLimit NONE = new CursorLimit(0, UNLIMITED);

  /** A cursor that a leader of 0.3.0 has refused for one sink. Layout: the components in order. */
  public record RefusedCursor(UUID sinkId, RangePositions positions, long maxPosition) {
    private static RefusedCursor read(BinaryReader input) {
      return new RefusedCursor(input.readUuid(), RangePositions.read(input), input.readVarLong());
    }

    private void write(BinaryWriter output) {
      positions.write(output.writeUuid(sinkId));
      output.writeVarLong(maxPosition);
    }
  }

  public CursorLimit(long version, long maxPosition) {
    this(version, maxPosition, List.of(), UNLIMITED);
  }

  public static CursorLimit read(BinaryReader input, boolean hasSecondLevelFields) {
    return new CursorLimit(
        input.readVarLong(),
        input.readVarLong(),
        hasSecondLevelFields ? input.readList(RefusedCursor::read) : List.of(),
        hasSecondLevelFields ? input.readVarLong() : UNLIMITED);
  }

  public void write(BinaryWriter output, boolean hasSecondLevelFields) {
    output.writeVarLong(version).writeVarLong(maxPosition);
    if (hasSecondLevelFields) {
      output.writeList(refusedCursors, RefusedCursor::write).writeVarLong(maxTokenlessPosition);
    }
  }

  public boolean hasSecondLevelFields() {
    return !refusedCursors.isEmpty() || maxTokenlessPosition != UNLIMITED;
  }

  public boolean isActive() {
    return maxPosition != UNLIMITED;
  }

  public CursorLimit withMaxPosition(long position) {
    return new CursorLimit(version + 1, position, refusedCursors, maxTokenlessPosition);
  }

  /**
   * Records that the sink's cursor is accepted. Every batch that ends above the limit has a token.
   */
  public CursorLimit withoutMaxPosition() {
    return new CursorLimit(
        version + 1, UNLIMITED, refusedCursors, Math.min(maxTokenlessPosition, maxPosition));
  }

  /** Returns {@code other} if its version is higher, and otherwise this limit. */
  public CursorLimit selectLatest(CursorLimit other) {
    return other.version > version ? other : this;
  }
}
