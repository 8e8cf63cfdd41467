package io.cedarline.feed.pull;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedEvent;
import io.cedarline.shard.consumer.Epochs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's answer to a {@link RangeRead}.
 *
 * @param start where the read started, for all of {@code range}
 * @param events every event of the consumer from {@code start} to {@code nextSequence}, in order
 * @param hasMore whether the shard had records from {@code nextSequence} on when the read began
 * @param snapshotPending whether the shard then had more of the consumer's snapshot to log
 * @param withheld describes the first event, if the page is empty because that event did not fit
 * @param epochs covers the positions from {@code start} on
 */
public record RangePage(
    HashRange range,
    RangePositions start,
    List<FeedEvent> events,
    long nextSequence,
    boolean hasMore,
    boolean snapshotPending,
    @Nullable WithheldEvent withheld,
    Epochs epochs) {

  /** An event that is larger than the share of the response that its shard was given. */
  public record WithheldEvent(long timestampMillis, int byteCount) {
    private static WithheldEvent read(BinaryReader input) {
      return new WithheldEvent(input.readLong(), input.readVarInt());
    }

    private void write(BinaryWriter output) {
      output.writeLong(timestampMillis).writeVarLong(byteCount);
    }
  }

  private static final int SNAPSHOT_PENDING_FLAG = 1;
  private static final int EPOCHS_FLAG = 2;

  public static final Codec<RangePage> CODEC = new Codec<>(RangePage::write, RangePage::read);

  private void write(BinaryWriter output) {
    range.write(output);
    start.write(output);
    output.writeList(events, FeedEvent::write);
    output.writeVarLong(nextSequence).writeBoolean(hasMore);
    output.writeByte((snapshotPending ? SNAPSHOT_PENDING_FLAG : 0) | EPOCHS_FLAG);
    output.writeNullable(withheld, WithheldEvent::write);
    epochs.write(output);
  }

  private static RangePage read(BinaryReader input) {
    HashRange range = HashRange.read(input);
    RangePositions start = RangePositions.read(input);
    List<FeedEvent> events = input.readList(FeedEvent::read);
    long nextSequence = input.readVarLong();
    boolean hasMore = input.readBoolean();
    int flags = input.readByte();
    return new RangePage(
        range,
        start,
        events,
        nextSequence,
        hasMore,
        (flags & SNAPSHOT_PENDING_FLAG) != 0,
        input.readNullable(WithheldEvent::read),
        (flags & EPOCHS_FLAG) == 0 ? Epochs.EMPTY : Epochs.read(input));
  }

  /** Returns the position of a client that has received the first {@code eventCount} events. */
  RangePositions getPositionsAfter(int eventCount) {
    long end = eventCount < events.size() ? events.get(eventCount).sequence() : nextSequence;
    return start.mergeByMaximum(RangePositions.of(range, end));
  }
}
