package io.cedarline.shard.consumer;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest position that a consumer's sink may report. Each leader logs one before its first
 * entry, unless one is active, and removes it once the sink has reported a position within it.
 *
 * @param version orders the changes of one consumer's limit, and the rewinds of its position
 * @param refusedCursors at most one for each sink; empty below feature level 2
 * @param maxTokenlessPosition every batch that ends above it was sent with a token; unlimited below
 *     feature level 2, and for a sink that stores no tokens
 */
public record CursorLimit(
    long version, long maxPosition, List<RefusedCursor> refusedCursors, long maxTokenlessPosition) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  public static final CursorLimit NONE = new CursorLimit(0, UNLIMITED, List.of(), UNLIMITED);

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
      output.writeList(refusedCursors, RefusedCursor::write);
      output.writeVarLong(maxTokenlessPosition);
    }
  }

  public boolean hasSecondLevelFields() {
    return !refusedCursors.isEmpty() || requiresTokens();
  }

  public boolean requiresTokens() {
    return maxTokenlessPosition != UNLIMITED;
  }

  /** {@code maxSentPosition} is the highest position that any leader has sent so far. */
  public CursorLimit withTokens(boolean isRequired, long maxSentPosition) {
    return new CursorLimit(
        version + 1,
        maxPosition,
        refusedCursors,
        isRequired ? Math.min(maxTokenlessPosition, maxSentPosition) : UNLIMITED);
  }

  public boolean isActive() {
    return maxPosition != UNLIMITED;
  }

  public CursorLimit withMaxPosition(long position) {
    return new CursorLimit(version + 1, position, refusedCursors, maxTokenlessPosition);
  }

  public CursorLimit withoutMaxPosition() {
    return withMaxPosition(UNLIMITED);
  }

  public Optional<RefusedCursor> findRefusedCursor(UUID sinkId) {
    return refusedCursors.stream().filter(each -> each.sinkId().equals(sinkId)).findFirst();
  }

  /**
   * Replaces the refused cursor of the sink {@code sinkId}, or removes it if {@code cursor} is
   * null.
   */
  public CursorLimit withRefusedCursor(UUID sinkId, @Nullable RefusedCursor cursor) {
    Stream<RefusedCursor> others =
        refusedCursors.stream().filter(each -> !each.sinkId().equals(sinkId));
    return new CursorLimit(
        version + 1,
        maxPosition,
        Stream.concat(others, Stream.ofNullable(cursor)).toList(),
        maxTokenlessPosition);
  }

  /** Returns {@code other} if its version is higher, and otherwise this limit. */
  public CursorLimit selectLatest(CursorLimit other) {
    return other.version > version ? other : this;
  }
}
