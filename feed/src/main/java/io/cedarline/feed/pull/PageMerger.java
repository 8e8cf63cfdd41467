package io.cedarline.feed.pull;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.feed.FeedEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;

/**
 * Builds a response from the pages of several shards. It takes a prefix of each page and moves the
 * cursor over exactly that prefix. One thread owns an instance.
 */
final class PageMerger {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;

  /** Oldest first, so that a small {@code max_events} starves no shard. Ties break by range. */
  private static final Comparator<PagePrefix> MERGE_ORDER =
      Comparator.comparingLong(PagePrefix::peekTimestamp)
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

    long peekTimestamp() {
      RangePage.WithheldEvent withheld = page.withheld();
      return withheld != null ? withheld.timestampMillis() : peekEvent().timestampMillis();
    }

    FeedEvent peekEvent() {
      return page.events().get(eventCount);
    }
  }

  private final List<byte[]> events = new ArrayList<>();
  private RangePositions positions;
  private RangePositions epochIds;
  private int remainingEventCount;
  private int remainingBytes = MAX_RESPONSE_BYTES;

  PageMerger(FeedCursor cursor, int maxEventCount) {
    positions = cursor.positions();
    epochIds = cursor.epochIds();
    remainingEventCount = maxEventCount;
  }

  /**
   * Adds pages of disjoint ranges, each read from the current positions. Returns the ranges whose
   * withheld event is due, and for which it has left room in the response.
   */
  Set<HashRange> addPages(List<RangePage> pages) {
    List<PagePrefix> prefixes =
        pages.stream().sorted(Comparator.comparing(RangePage::range)).map(PagePrefix::new).toList();
    PriorityQueue<PagePrefix> heads = new PriorityQueue<>(MERGE_ORDER);
    prefixes.stream()
        .filter(prefix -> prefix.hasNextEvent() || prefix.page.withheld() != null)
        .forEach(heads::add);
    Set<HashRange> dueRanges = new TreeSet<>();
    long reservedBytes = 0;
    while (!heads.isEmpty()
        && remainingEventCount > dueRanges.size()
        && remainingBytes > reservedBytes) {
      PagePrefix oldest = heads.remove();
      RangePage.WithheldEvent withheld = oldest.page.withheld();
      if (withheld != null) {
        dueRanges.add(oldest.page.range());
        reservedBytes += withheld.byteCount();
        continue;
      }
      events.add(oldest.peekEvent().json());
      remainingEventCount--;
      remainingBytes -= events.getLast().length;
      oldest.eventCount++;
      if (oldest.hasNextEvent()) {
        heads.add(oldest);
      }
    }
    List<RangePositions.Entry> reached = new ArrayList<>();
    List<RangePositions.Entry> reachedIds = new ArrayList<>();
    for (PagePrefix prefix : prefixes) {
      RangePositions end = prefix.page.getPositionsAfter(prefix.eventCount);
      reached.addAll(end.entries());
      reachedIds.addAll(prefix.page.epochs().findIds(end).entries());
    }
    epochIds = new RangePositions(reachedIds).fillGaps(epochIds);
    positions = positions.mergeByMaximum(new RangePositions(reached));
    return dueRanges;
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

  RangePositions getEpochIds() {
    return epochIds;
  }

  int getRemainingEventCount() {
    return remainingEventCount;
  }

  int getRemainingBytes() {
    return remainingBytes;
  }
}
