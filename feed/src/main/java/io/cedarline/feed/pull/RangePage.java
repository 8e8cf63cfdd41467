package io.cedarline.feed.pull;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedEvent;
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
 */
public record RangePage(
    HashRange range,
    RangePositions start,
    List<FeedEvent> events,
    long nextSequence,
    boolean hasMore,
    boolean snapshotPending,
    @Nullable WithheldEvent withheld) {

  /** An event that is larger than the share of the response that its shard was given. */
  public record WithheldEvent(long timestampMillis, int byteCount) {
    private static WithheldEvent read(BinaryReader input) {
      return new WithheldEvent(input.readLong(), input.readVarInt());
    }

    private void write(BinaryWriter output) {
      output.writeLong(timestampMillis).writeVarLong(byteCount);
    }
  }

  public static final Codec<RangePage> CODEC =
      new Codec<>(
          (page, output) -> {
            page.range.write(output);
            page.start.write(output);
            output.writeList(page.events, FeedEvent::write);
            output.writeVarLong(page.nextSequence).writeBoolean(page.hasMore);
            output.writeBoolean(page.snapshotPending);
            output.writeNullable(page.withheld, WithheldEvent::write);
          },
          input ->
              new RangePage(
                  HashRange.read(input),
                  RangePositions.read(input),
                  input.readList(FeedEvent::read),
                  input.readVarLong(),
                  input.readBoolean(),
                  input.readBoolean(),
                  input.readNullable(WithheldEvent::read)));

  /** Returns the position of a client that has received the first {@code eventCount} events. */
  RangePositions getPositionsAfter(int eventCount) {
    long end = eventCount < events.size() ? events.get(eventCount).sequence() : nextSequence;
    return start.mergeByMaximum(RangePositions.of(range, end));
  }
}
