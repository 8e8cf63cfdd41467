package io.cedarline.feed.pull;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.ConsumerConfig;
import io.cedarline.feed.FormerCursors;
import java.time.Duration;

/**
 * Asks a shard for the events in its part of {@code range}.
 *
 * @param positions as in {@link FeedCursor}
 * @param epochIds as in {@link FeedCursor}
 * @param hasUnresolvedBacklog whether a commit that a restore has lost may cover restored events
 * @param admitsLargeEvent whether the first event may exceed {@code maxByteCount}
 * @param longPoll whether the shard only reports if it has new records, after waiting up to {@link
 *     #POLL_DURATION} for one
 */
public record RangeRead(
    ConsumerConfig consumer,
    HashRange range,
    RangePositions positions,
    RangePositions epochIds,
    FormerCursors formerCursors,
    long firstReadId,
    boolean hasUnresolvedBacklog,
    int maxEventCount,
    int maxByteCount,
    boolean admitsLargeEvent,
    boolean longPoll) {

  /** Short, so that a poll whose read has already returned does not stay on an idle shard. */
  public static final Duration POLL_DURATION = Duration.ofSeconds(1);

  private static final int LONG_POLL_FLAG = 1;
  private static final int EPOCH_IDS_FLAG = 2;
  private static final int FORMER_CURSORS_FLAG = 4;
  private static final int FIRST_READ_ID_FLAG = 8;
  private static final int UNRESOLVED_BACKLOG_FLAG = 16;

  public static final Codec<RangeRead> CODEC = new Codec<>(RangeRead::write, RangeRead::read);

  private void write(BinaryWriter output) {
    consumer.write(output);
    range.write(output);
    positions.write(output);
    output.writeVarLong(maxEventCount).writeVarLong(maxByteCount).writeBoolean(admitsLargeEvent);
    boolean hasFormerCursors = !formerCursors.entries().isEmpty();
    output.writeByte(
        (longPoll ? LONG_POLL_FLAG : 0)
            | EPOCH_IDS_FLAG
            | (hasUnresolvedBacklog ? UNRESOLVED_BACKLOG_FLAG : 0)
            | (hasFormerCursors ? FORMER_CURSORS_FLAG : 0)
            | (firstReadId == FeedCursor.NO_READ_ID ? 0 : FIRST_READ_ID_FLAG));
    epochIds.write(output);
    if (hasFormerCursors) {
      formerCursors.write(output);
    }
    if (firstReadId != FeedCursor.NO_READ_ID) {
      output.writeLong(firstReadId);
    }
  }

  private static RangeRead read(BinaryReader input) {
    ConsumerConfig consumer = ConsumerConfig.read(input);
    HashRange range = HashRange.read(input);
    RangePositions positions = RangePositions.read(input);
    int maxEventCount = input.readVarInt();
    int maxByteCount = input.readVarInt();
    boolean admitsLargeEvent = input.readBoolean();
    int flags = input.readByte();
    return new RangeRead(
        consumer,
        range,
        positions,
        (flags & EPOCH_IDS_FLAG) == 0 ? RangePositions.EMPTY : RangePositions.read(input),
        (flags & FORMER_CURSORS_FLAG) == 0 ? FormerCursors.EMPTY : FormerCursors.read(input),
        (flags & FIRST_READ_ID_FLAG) == 0 ? FeedCursor.NO_READ_ID : input.readLong(),
        (flags & UNRESOLVED_BACKLOG_FLAG) != 0,
        maxEventCount,
        maxByteCount,
        admitsLargeEvent,
        (flags & LONG_POLL_FLAG) != 0);
  }
}
