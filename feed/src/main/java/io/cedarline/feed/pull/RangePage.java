package io.cedarline.feed.pull;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedEvent;
import java.util.List;

/**
 * A shard's answer to a {@link RangeRead}.
 *
 * @param start where the read started, for all of {@code range}
 * @param events every event of the consumer from {@code start} to {@code nextSequence}, in order
 * @param hasMore whether the shard had records from {@code nextSequence} on when the read began
 */
public record RangePage(
    HashRange range,
    RangePositions start,
    List<FeedEvent> events,
    long nextSequence,
    boolean hasMore) {

  public static final Codec<RangePage> CODEC =
      new Codec<>(
          (page, output) -> {
            page.range.write(output);
            page.start.write(output);
            output.writeList(page.events, FeedEvent::write);
            output.writeVarLong(page.nextSequence).writeBoolean(page.hasMore);
          },
          input ->
              new RangePage(
                  HashRange.read(input),
                  RangePositions.read(input),
                  input.readList(FeedEvent::read),
                  input.readVarLong(),
                  input.readBoolean()));

  /** Returns the position of a client that has received the first {@code eventCount} events. */
  RangePositions getPositionsAfter(int eventCount) {
    long end = eventCount < events.size() ? events.get(eventCount).sequence() : nextSequence;
    return start.mergeByMaximum(RangePositions.of(range, end));
  }
}
