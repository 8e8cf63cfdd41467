package io.cedarline.feed.pull;

import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Builds a response from the pages of several shards. It takes a prefix of each page and moves the
 * cursor over exactly that prefix. One thread owns an instance.
 */
final class PageMerger {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  /** Oldest first, so that a small {@code max_events} starves no shard. Ties break by range. */
  private static final Comparator<PagePrefix> MERGE_ORDER =
      Comparator.<PagePrefix>comparingLong(prefix -> prefix.peekEvent().timestampMillis())
          .thenComparing(prefix -> prefix.page.range());

  private static final class PagePrefix {
    final RangePage page;
    int eventCount;

    PagePrefix(RangePage page) {
      this.page = page;
    }

    boolean hasNextEvent() {
      return eventCount < page.events().size();
    }

    FeedEvent peekEvent() {
      return page.events().get(eventCount);
    }
  }

  private final List<byte[]> events = new ArrayList<>();
  private RangePositions positions;
  private int remainingEventCount;
  private int remainingBytes = MAX_RESPONSE_BYTES;

  PageMerger(RangePositions positions, int maxEventCount) {
    this.positions = positions;
    remainingEventCount = maxEventCount;
  }

  /** Adds pages of disjoint ranges, each read from the current positions. */
  void addPages(List<RangePage> pages) {
    List<PagePrefix> prefixes =
        pages.stream().sorted(Comparator.comparing(RangePage::range)).map(PagePrefix::new).toList();
    PriorityQueue<PagePrefix> heads = new PriorityQueue<>(MERGE_ORDER);
    prefixes.stream().filter(PagePrefix::hasNextEvent).forEach(heads::add);
    while (!heads.isEmpty() && !isFull()) {
      PagePrefix oldest = heads.remove();
      events.add(oldest.peekEvent().json());
      remainingEventCount--;
      remainingBytes -= events.getLast().length;
      oldest.eventCount++;
      if (oldest.hasNextEvent()) {
        heads.add(oldest);
      }
    }
    List<RangePositions.Entry> reached = new ArrayList<>();
    for (PagePrefix prefix : prefixes) {
      reached.addAll(prefix.page.getPositionsAfter(prefix.eventCount).entries());
    }
    positions = positions.mergeByMaximum(new RangePositions(reached));
  }

  boolean isFull() {
    return remainingEventCount <= 0 || remainingBytes <= 0;
  }

  List<byte[]> getEvents() {
    return events;
  }

  RangePositions getPositions() {
    return positions;
  }

  int getRemainingEventCount() {
    return remainingEventCount;
  }

  int getRemainingBytes() {
    return remainingBytes;
  }
}
