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
import io.cedarline.shard.consumer.CursorLimit;
import io.cedarline.shard.consumer.Epochs;
import io.cedarline.shard.consumer.ReadStarts;
import java.util.Base64;
import java.util.EnumSet;
import java.util.Set;

/**
 * The state by which one shard refused a consumer's cursors at a backup, so that a restore refuses
 * them too. It maps to a JSON string.
 *
 * @param startSequence where the consumer began
 * @param endSequence the backup has no event of the consumer at or above it
 */
public record FeedTimeline(
    HashRange range,
    long startSequence,
    long endSequence,
    Epochs epochs,
    CursorLimit cursorLimit,
    ReadStarts readStarts) {
  private static final int FORMAT_VERSION = 1;

  /** How the epoch of a position compares with the backup's. */
  enum EpochMatch {
    SAME,
    /** The position follows events that the shard did not have. */
    DIFFERENT,
    /** The epoch began after the backup, by an election or by a start from older disks. */
    LATER,
    MISSING
  }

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

  /** Returns the timeline of a backup that has no event of the consumer. */
  public FeedTimeline truncateAt(RangePositions backlogStart) {
    return new FeedTimeline(
        range,
        startSequence,
        Math.min(endSequence, findLowestPosition(backlogStart, range)),
        epochs,
        cursorLimit,
        readStarts);
  }

  /** Returns whether the backup has a record at or after {@code positions} within {@code scope}. */
  boolean hasRecordsFrom(RangePositions positions, HashRange scope) {
    return range
        .intersect(scope)
        .filter(part -> findLowestPosition(positions, part) < endSequence)
        .isPresent();
  }

  /** A gap in {@code positions}, or a lower position, stands for the consumer's start. */
  private long findLowestPosition(RangePositions positions, HashRange part) {
    return positions
        .restrictTo(part)
        .mergeByMaximum(RangePositions.of(part, startSequence))
        .findMinimum()
        .orElseThrow();
  }

  /** Compares the epoch of each position after the consumer's start. */
  Set<EpochMatch> compareEpochs(RangePositions positions, RangePositions epochIds) {
    Set<EpochMatch> matches = EnumSet.noneOf(EpochMatch.class);
    RangePositions ids =
        epochIds.restrictTo(range).fillGaps(RangePositions.of(range, Epochs.INITIAL_ID));
    for (RangePositions.Entry id : ids.entries()) {
      for (RangePositions.Entry entry : positions.restrictTo(id.range()).entries()) {
        if (entry.position() > startSequence) {
          matches.add(compareEpoch(entry.position(), id.position()));
        }
      }
    }
    return matches;
  }

  /** Epoch ids rise along a log. */
  private EpochMatch compareEpoch(long position, long epochId) {
    long expectedId = epochs.findId(position);
    if (epochId == Epochs.INITIAL_ID) {
      return EpochMatch.MISSING;
    }
    if (epochId == expectedId) {
      return EpochMatch.SAME;
    }
    return expectedId == Epochs.INITIAL_ID || (position > endSequence && epochId > expectedId)
        ? EpochMatch.LATER
        : EpochMatch.DIFFERENT;
  }
}
