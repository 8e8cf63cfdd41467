package io.cedarline.feed;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.codec.UnsupportedVersionException;
import io.cedarline.common.error.CedarlineException;
import io.cedarline.common.error.ErrorType;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.BatchResult;
import io.cedarline.common.sink.SinkBatch;
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import java.util.Base64;
import java.util.UUID;
import java.util.function.BiPredicate;

/**
 * The state by which one shard refused a consumer's cursors at a backup, so that a restore refuses
 * them too. It maps to a JSON string.
 *
 * @param startSequence where the consumer began
 * @param endSequence the end of the shard's log at the backup
 */
public record FeedTimeline(
    HashRange range,
    long startSequence,
    long endSequence,
    Epochs epochs,
    CursorLimit cursorLimit,
    ReadStarts readStarts) {
  private static final int FORMAT_VERSION = 1;

  /** Throws a 400 unless {@code text} is the output of {@link #encode}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static FeedTimeline decode(String text) {
    try {
      BinaryReader input = new BinaryReader(Base64.getDecoder().decode(text));
      input.expectVersion("the timeline", FORMAT_VERSION);
      FeedTimeline timeline =
          new FeedTimeline(
              HashRange.read(input),
              input.readVarLong(),
              input.readVarLong(),
              Epochs.read(input),
              CursorLimit.read(input, true),
              ReadStarts.read(input));
      input.expectEnd();
      return timeline;
    } catch (IllegalArgumentException | CorruptDataException | UnsupportedVersionException e) {
      throw new CedarlineException(
          ErrorType.ILLEGAL_ARGUMENT, "invalid [timelines]: " + e.getMessage(), e);
    }
  }

  @JsonValue
  public String encode() {
    BinaryWriter output = new BinaryWriter().writeByte(FORMAT_VERSION);
    range.write(output);
    epochs.write(output.writeVarLong(startSequence).writeVarLong(endSequence));
    cursorLimit.write(output, true);
    readStarts.write(output);
    return Base64.getEncoder().encodeToString(output.toByteArray());
  }

  /** Returns whether a pull cursor follows events that the shard did not have. */
  public boolean refusesCursor(RangePositions positions, RangePositions epochIds) {
    return hasMatchingPosition(
        positions,
        epochIds,
        (position, epochId) ->
            epochId != Epochs.INITIAL_ID && isOfOtherTimeline(position, epochId));
  }

  /** Returns whether the sink {@code sinkId} lacks events before the cursor in {@code result}. */
  public boolean refusesSink(UUID sinkId, BatchResult result) {
    RangePositions cursor = result.cursor().restrictTo(range);
    // While the limit is active, no other sink was accepted, so any may be the refused one at a new
    // address.
    boolean wasRefused =
        cursorLimit.refusedCursors().stream()
            .filter(refused -> cursorLimit.isActive() || refused.sinkId().equals(sinkId))
            .anyMatch(refused -> refused.matches(range, cursor));
    RangePositions tokens = result.tokens();
    if (tokens == null) {
      return wasRefused;
    }
    return hasMatchingPosition(
        cursor,
        tokens.fillGaps(RangePositions.of(range, SinkBatch.NO_TOKEN)),
        (position, token) ->
            token == SinkBatch.NO_TOKEN
                ? wasRefused || position > cursorLimit.maxTokenlessPosition()
                : token != epochs.computeToken(position)
                    && (wasRefused
                        || isOfOtherTimeline(position, Epochs.extractId(token, position))));
  }

  /**
   * Tests each position after the consumer's start, with the value of its hashes in {@code values}.
   */
  private boolean hasMatchingPosition(
      RangePositions positions, RangePositions values, BiPredicate<Long, Long> predicate) {
    return values.restrictTo(range).entries().stream()
        .anyMatch(
            value ->
                positions.restrictTo(value.range()).entries().stream()
                    .map(RangePositions.Entry::position)
                    .anyMatch(
                        position ->
                            position > startSequence
                                && predicate.test(position, value.position())));
  }

  /** An event after the backup is of the last epoch, or of a later one with a higher id. */
  private boolean isOfOtherTimeline(long position, long epochId) {
    long expectedId = epochs.findId(position);
    return expectedId != Epochs.INITIAL_ID
        && (position > endSequence ? epochId < expectedId : epochId != expectedId);
  }
}
