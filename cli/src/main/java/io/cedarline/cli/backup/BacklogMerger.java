package io.cedarline.cli.backup;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import io.cedarline.shard.backup.BackupEvents;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventSource;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * Merges the backlogs of an index's consumers into pages that hold a common event once, with all
 * its recipients. Each backlog keeps its order. One thread owns an instance.
 */
final class BacklogMerger {
  private static final int MAX_PAGE_BYTES = 512 << 10;

  /** The approximate sizes in a page, besides the documents. */
  private static final int EVENT_BYTES = 200;

  private static final int RECIPIENT_BYTES = 56;

  /** The order in which a backup reads events. It affects only how many are shared. */
  private static final Comparator<Backlog> READ_ORDER =
      Comparator.comparingLong(Backlog::findShardStart).thenComparingLong(Backlog::getSequence);

  /** The unread events of one consumer. */
  static final class Backlog {
    private final UUID consumerUuid;
    private final BackupDirectory.PageSource pages;
    private final RangePositions backlogStart;
    private final List<HashRange> shardRanges;
    private final Queue<Event> events = new ArrayDeque<>();
    private long eventCount;

    /**
     * @param backlogStart an acknowledgement during the backup raises it above pages that are
     *     already written, and the backup then lacks the events between them and that position
     * @param shardRanges the shards that the pages were read from, if the backup has recorded them
     */
    Backlog(
        UUID consumerUuid,
        BackupDirectory.PageSource pages,
        RangePositions backlogStart,
        List<HashRange> shardRanges) {
      this.consumerUuid = consumerUuid;
      this.pages = pages;
      this.backlogStart = backlogStart;
      this.shardRanges = shardRanges;
    }

    UUID getConsumerUuid() {
      return consumerUuid;
    }

    /** Returns how many unacknowledged events have been read. */
    long getEventCount() {
      return eventCount;
    }

    /** Returns false at the end of the backlog. */
    private boolean loadEvents() throws IOException {
      while (events.isEmpty()) {
        byte[] page = pages.readPage();
        if (page == null) {
          return false;
        }
        BackupEvents.decode(page).stream()
            .filter(
                event -> findSequence(event) >= backlogStart.findPosition(event.hash()).orElse(0))
            .forEach(events::add);
        eventCount += events.size();
      }
      return true;
    }

    private long findShardStart() {
      Event event = events.element();
      return shardRanges.stream()
          .filter(range -> range.contains(event.hash()))
          .findFirst()
          .orElse(event.id().shard().range())
          .start();
    }

    private long getSequence() {
      return findSequence(events.element());
    }

    private boolean startsWith(Event event) {
      return getSequence() == findSequence(event) && events.element().id().equals(event.id());
    }
  }

  private final List<Backlog> unfinishedBacklogs;

  BacklogMerger(List<Backlog> backlogs) {
    unfinishedBacklogs = new ArrayList<>(backlogs);
  }

  /** Returns no events once all backlogs have ended. */
  List<Event> readPage() throws IOException {
    List<Event> page = new ArrayList<>();
    long byteCount = 0;
    while (byteCount < MAX_PAGE_BYTES && loadEvents()) {
      page.add(takeEvent());
      byteCount += estimateByteCount(page.getLast());
    }
    return page;
  }

  private boolean loadEvents() throws IOException {
    for (Backlog backlog : List.copyOf(unfinishedBacklogs)) {
      if (!backlog.loadEvents()) {
        unfinishedBacklogs.remove(backlog);
      }
    }
    return !unfinishedBacklogs.isEmpty();
  }

  private Event takeEvent() {
    Event event = unfinishedBacklogs.stream().min(READ_ORDER).orElseThrow().events.element();
    List<UUID> recipients = new ArrayList<>();
    List<EventSource.Position> positions = new ArrayList<>();
    for (Backlog backlog : unfinishedBacklogs) {
      if (backlog.startsWith(event)) {
        recipients.add(backlog.consumerUuid);
        positions.addAll(listPositions(backlog.events.remove()));
      }
    }
    return event.withIdentity(event.id(), recipients, new EventSource(event.id(), positions));
  }

  private static List<EventSource.Position> listPositions(Event event) {
    return Objects.requireNonNull(event.source()).positions();
  }

  /** Returns the sequence number in the index of the backup. */
  private static long findSequence(Event event) {
    return listPositions(event).getLast().sequence();
  }

  private static long estimateByteCount(Event event) {
    return EVENT_BYTES
        + (long) RECIPIENT_BYTES * listPositions(event).size()
        + Stream.of(event.after(), event.before())
            .filter(Objects::nonNull)
            .mapToLong(source -> source.length)
            .sum();
  }
}
