package io.cedarline.feed;

import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.event.Event;

/** Selects the events that {@code consumer} has yet to receive when it is at {@code positions}. */
public record EventFilter(ConsumerConfig consumer, RangePositions positions) {
  /** An event whose hash lies in a gap of {@code positions} does not match. */
  public boolean matches(Event event) {
    return consumer.registration().origins().contains(event.origin())
        && event.id().sequence() >= positions.findPosition(event.hash()).orElse(Long.MAX_VALUE);
  }

  /** Returns the lowest sequence number that can match. */
  public long getFirstSequence() {
    return positions.findMinimum().orElseThrow();
  }
}
