package io.cedarline.feed;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventSource;
import java.util.List;
import java.util.stream.Stream;

/** The positions that a restored consumer had reached in the feeds of earlier indices. */
public record FormerCursors(List<Entry> entries) {
  public static final FormerCursors EMPTY = new FormerCursors(List.of());

  /** A gap in {@code positions} has passed no event. */
  public record Entry(FeedId feed, RangePositions positions) {}

  public static FormerCursors read(BinaryReader input) {
    return new FormerCursors(
        input.readList(in -> new Entry(FeedId.read(in), RangePositions.read(in))));
  }

  public void write(BinaryWriter output) {
    output.writeList(
        entries,
        (entry, out) -> {
          entry.feed.write(out);
          entry.positions.write(out);
        });
  }

  public FormerCursors withCursor(FeedId feed, RangePositions positions) {
    return new FormerCursors(
        Stream.concat(entries.stream(), Stream.of(new Entry(feed, positions))).toList());
  }

  public FormerCursors restrictTo(HashRange range) {
    return new FormerCursors(
        entries.stream()
            .map(entry -> new Entry(entry.feed, entry.positions.restrictTo(range)))
            .toList());
  }

  /**
   * Returns whether {@code event} is a restored one that the consumer received after the backup.
   */
  boolean hasPassed(Event event) {
    EventSource source = event.source();
    return source != null
        && source.positions().stream().anyMatch(position -> hasPassed(position, event.hash()));
  }

  private boolean hasPassed(EventSource.Position position, long hash) {
    return entries.stream()
        .anyMatch(
            entry ->
                entry.feed.equals(position.feed())
                    && entry.positions.findPosition(hash).orElse(0) > position.sequence());
  }
}
