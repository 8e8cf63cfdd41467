package io.cedarline.shard.log;

import io.cedarline.common.id.ShardId;
import io.cedarline.raft.LogEntry;
import io.cedarline.replication.ReplicatedGroup;
import io.cedarline.shard.event.Event;
import io.cedarline.shard.event.EventPage;
import io.cedarline.shard.event.HistoryTrimmedException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds and reads events by sequence number. There is no index to maintain: every entry names its
 * first sequence number, so the log itself is searched. Thread-safe; every method may block.
 */
public final class HistoryReader {
  private static final int MAX_READ_BYTES = 256 << 10;
  private static final int MAX_RECENT_POSITION_COUNT = 64;

  /** The entry at {@code index} holds, or is followed by, the event {@code sequence} first. */
  public record Position(long index, long sequence) {}

  /** The retained and applied part of a log: from {@code floor} to just before {@code end}. */
  public record Bounds(Position floor, Position end) {}

  private final ReplicatedGroup group;
  private final ShardId shardId;

  /** Where recent pages ended, so that sequential readers need no search. Guarded by itself. */
  private final Deque<Position> recentPositions = new ArrayDeque<>();

  public HistoryReader(ReplicatedGroup group) {
    this.group = group;
    this.shardId = group.getShardId();
  }

  /** See {@code ShardReplica.readEvents}. */
  public EventPage readEvents(Bounds bounds, long fromSequence, int maxCount, int maxByteCount) {
    if (fromSequence < bounds.floor.sequence) {
      throw new HistoryTrimmedException(shardId, fromSequence, bounds.floor.sequence);
    }
    List<Event> events = new ArrayList<>();
    if (fromSequence >= bounds.end.sequence) {
      return new EventPage(events, fromSequence);
    }
    long endSequence = Math.min(bounds.end.sequence, fromSequence + Math.max(1, maxCount));
    long nextSequence = fromSequence;
    long byteCount = 0;
    long index = locate(bounds, fromSequence).index;
    while (true) {
      for (LogEntry logEntry :
          group.readCommittedEntries(index, bounds.end.index - 1, MAX_READ_BYTES)) {
        index = logEntry.index() + 1;
        ShardEntry entry = ShardEntry.decode(logEntry);
        if (entry == null) {
          continue;
        }
        List<Event> entryEvents = entry.getEvents();
        for (Event event : entryEvents) {
          if (event.id().sequence() < nextSequence) {
            continue;
          }
          requireNoGap(event, nextSequence++);
          if (shardId.range().contains(event.hash())) {
            events.add(event);
          }
          byteCount += estimateByteCount(event);
          if (nextSequence == endSequence || byteCount >= maxByteCount) {
            boolean entryConsumed = nextSequence == entry.firstSequence() + entryEvents.size();
            rememberPosition(
                entryConsumed
                    ? new Position(index, nextSequence)
                    : new Position(logEntry.index(), entry.firstSequence()));
            return new EventPage(events, nextSequence);
          }
        }
      }
    }
  }

  private void requireNoGap(Event event, long expectedSequence) {
    if (event.id().sequence() != expectedSequence) {
      throw new IllegalStateException(
          "shard [%s] expected sequence number %d in its log, but found event [%s]"
              .formatted(shardId, expectedSequence, event.id()));
    }
  }

  private static long estimateByteCount(Event event) {
    return 200L
        + (event.after() == null ? 0 : event.after().length)
        + (event.before() == null ? 0 : event.before().length);
  }

  private void rememberPosition(Position position) {
    synchronized (recentPositions) {
      if (!recentPositions.contains(position)) {
        recentPositions.addFirst(position);
      }
      if (recentPositions.size() > MAX_RECENT_POSITION_COUNT) {
        recentPositions.removeLast();
      }
    }
  }

  /** Returns a position in {@code bounds} with no event between its entry and {@code sequence}. */
  public Position locate(Bounds bounds, long sequence) {
    if (sequence >= bounds.end.sequence) {
      return bounds.end;
    }
    Position low = bounds.floor;
    long highIndex = bounds.end.index;
    synchronized (recentPositions) {
      for (Position position : recentPositions) {
        if (position.sequence > sequence) {
          highIndex = Math.min(highIndex, position.index);
        } else if (position.index > low.index) {
          low = position;
        }
      }
    }
    while (low.sequence < sequence && highIndex - low.index > 1) {
      Position middle = readPosition(bounds, (low.index + highIndex) >>> 1);
      if (middle.sequence <= sequence) {
        low = middle;
      } else {
        highIndex = middle.index;
      }
    }
    return low;
  }

  /** Returns the position of the entry at {@code index}, which lies in {@code bounds}. */
  public Position readPosition(Bounds bounds, long index) {
    ShardEntry entry = findShardEntry(bounds, index);
    return new Position(index, entry == null ? bounds.end.sequence : entry.firstSequence());
  }

  /** Returns the first entry from {@code index} on that is not one of Raft's own. */
  private @Nullable ShardEntry findShardEntry(Bounds bounds, long index) {
    for (long next = index; next < bounds.end.index; next++) {
      ShardEntry entry = ShardEntry.decode(group.readCommittedEntries(next, next, 1).getFirst());
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  /** See {@code ShardReplica.findSequenceAt}. */
  public long findSequenceAt(Bounds bounds, long epochMillis) {
    long low = bounds.floor.index;
    long high = bounds.end.index;
    ShardEntry oldest = findShardEntry(bounds, low);
    if (bounds.floor.sequence > 0 && oldest != null && oldest.priorEventMillis() >= epochMillis) {
      throw createTrimmedError(epochMillis, oldest.priorEventMillis());
    }
    while (low < high) {
      long middle = (low + high) >>> 1;
      ShardEntry entry = findShardEntry(bounds, middle);
      if (entry == null || entry.getLatestEventMillis() >= epochMillis) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    ShardEntry first = findShardEntry(bounds, low);
    if (first == null) {
      return bounds.end.sequence;
    }
    // The entry that begins a restore counts as an event, and starts before the skipped numbers.
    if (first.firstSequence() < bounds.floor.sequence) {
      throw createTrimmedError(epochMillis, first.getLatestEventMillis());
    }
    return first.firstSequence();
  }

  private HistoryTrimmedException createTrimmedError(long requestedMillis, long floorMillis) {
    return new HistoryTrimmedException(
        shardId, Instant.ofEpochMilli(requestedMillis), Instant.ofEpochMilli(floorMillis));
  }

  /** Returns the size of the log from the entry that holds {@code fromSequence} on. */
  public long measureRetainedBytes(Bounds bounds, long fromSequence) {
    Position position = locate(bounds, fromSequence);
    rememberPosition(position);
    return group.measureByteCount(position.index, Long.MAX_VALUE);
  }
}
