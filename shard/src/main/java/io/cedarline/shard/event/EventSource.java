package io.cedarline.shard.event;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.sink.FeedId;
import java.util.List;

/**
 * The identity of an event that a restore has logged again.
 *
 * @param id the id in the response to the write
 * @param positions its sequence number in the feed of each earlier index, the most recent last; in
 *     a log, those of each recipient in turn
 */
public record EventSource(EventId id, List<Position> positions) {
  /** A cursor of {@code feed} is above {@code sequence} once it has passed the event. */
  public record Position(FeedId feed, long sequence) {}

  public static EventSource read(BinaryReader input) {
    return new EventSource(
        new EventId(ShardId.read(input), input.readVarLong()),
        input.readList(in -> new Position(FeedId.read(in), in.readVarLong())));
  }

  public void write(BinaryWriter output) {
    id.shard().write(output);
    output.writeVarLong(id.sequence());
    output.writeList(
        positions,
        (position, out) -> {
          position.feed.write(out);
          out.writeVarLong(position.sequence);
        });
  }
}
