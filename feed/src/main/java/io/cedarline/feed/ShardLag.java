package io.cedarline.feed;

import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.ShardReplica;
import io.cedarline.shard.consumer.ConsumerPosition;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventPage;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * How far a consumer is behind one shard.
 *
 * @param eventCount exact within the first page of the backlog; every later sequence number counts
 *     as an event, so a long backlog is never underestimated
 * @param millis the age of the oldest undelivered event
 * @param retainedBytes the size of the log that the acknowledged position holds
 */
public record ShardLag(long eventCount, long millis, long retainedBytes) {
  public static final ShardLag NONE = new ShardLag(0, 0, 0);

  private static final int PAGE_EVENT_COUNT = 4096;
  private static final int PAGE_BYTES = 1 << 20;

  /**
   * Measures the backlog after {@code delivered}, which may be ahead of the logged {@code
   * position}.
   */
  public static CompletableFuture<ShardLag> measure(
      ShardReplica replica,
      ConsumerConfig consumer,
      ConsumerPosition position,
      RangePositions delivered,
      long epochMillis) {
    EventFilter filter =
        new EventFilter(consumer, position.acknowledged().mergeByMaximum(delivered));
    long endSequence = replica.getFeedState().nextSequence();
    return replica
        .readEvents(filter.getFirstSequence(), PAGE_EVENT_COUNT, PAGE_BYTES)
        .thenCombine(
            replica.measureRetainedBytes(position.getLowestAcknowledged()),
            (page, retainedBytes) ->
                summarize(page, filter, endSequence, epochMillis, retainedBytes));
  }

  private static ShardLag summarize(
      EventPage page, EventFilter filter, long endSequence, long epochMillis, long retainedBytes) {
    List<Event> matches = page.events().stream().filter(filter::matches).toList();
    long unreadCount = Math.max(0, endSequence - page.nextSequence());
    long oldestMillis = epochMillis;
    if (!matches.isEmpty()) {
      oldestMillis = matches.getFirst().timestampMillis();
    } else if (unreadCount > 0 && !page.events().isEmpty()) {
      oldestMillis = page.events().getLast().timestampMillis();
    }
    return new ShardLag(
        matches.size() + unreadCount, Math.max(0, epochMillis - oldestMillis), retainedBytes);
  }

  /** Returns the lag over the shards of both. */
  public ShardLag combine(ShardLag other) {
    return new ShardLag(
        eventCount + other.eventCount,
        Math.max(millis, other.millis),
        retainedBytes + other.retainedBytes);
  }
}
