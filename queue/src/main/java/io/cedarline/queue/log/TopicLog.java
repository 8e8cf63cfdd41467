package io.cedarline.queue.log;

import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import io.cedarline.queue.log.IndexFile.Checkpoint;
import io.cedarline.queue.log.IndexFile.Header;
import io.cedarline.queue.log.RecordFile.Frame;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A topic's events and cursors. The heap holds only the cursors, and opening the log scans only
 * what follows the last checkpoint. One thread at a time appends and reads cursors; any thread may
 * read events, and sees only durable ones.
 */
public final class TopicLog implements Closeable {
  /** Bounds what a reader must verify to reach one event. */
  private static final int TARGET_FRAME_BYTES = 64 << 10;

  /** The end of the durable log. */
  private record Tail(long length, long nextOffset, long entryCount) {}

  private final DataFile log;
  private final DataFile index;
  private final long checkpointIntervalBytes;
  private final Map<FeedId, RangePositions> cursors = new LinkedHashMap<>();
  private final Map<FeedId, RangePositions> tokens = new LinkedHashMap<>();
  private Checkpoint checkpoint;
  private volatile Tail tail;

  /** Whether a failed append may have left bytes after the tail. */
  private boolean truncationPending;

  /** Recovers from the two files, which may be empty, and takes ownership of them. */
  public TopicLog(DataFile log, DataFile index, long checkpointIntervalBytes) throws IOException {
    this.log = log;
    this.index = index;
    this.checkpointIntervalBytes = checkpointIntervalBytes;
    Optional<Header> storedHeader = IndexFile.readHeader(index);
    RecordFile.checkHeader(log, storedHeader.isPresent());
    // Without a header, nothing shows that damage is only a torn append.
    Header header = storedHeader.orElse(new Header(Checkpoint.INITIAL, log.getSize()));
    checkpoint = header.checkpoint();
    tail = replayFromCheckpoint();
    if (tail.length() < header.syncedLength()) {
      throw new CorruptDataException(
          "[%s] is damaged after position %d, but was synced up to position %d"
              .formatted(log, tail.length(), header.syncedLength()));
    }
    RecordFile.initialize(log);
    // A killed process leaves complete appends that were never synced. They become visible now.
    truncateToTail();
    IndexFile.writeHeader(index, new Header(checkpoint, tail.length()), !tokens.isEmpty());
    index.force();
  }

  private Tail replayFromCheckpoint() throws IOException {
    long size = log.getSize();
    Tail committed = new Tail(checkpoint.position(), 0, checkpoint.entryCount());
    BinaryWriter entries = new BinaryWriter();
    long position = checkpoint.position();
    Optional<Frame> frame = RecordFile.readFrame(log, position, size);
    while (frame.isPresent()) {
      switch (frame.get().record()) {
        case LogRecord.Events events ->
            IndexFile.encodeEntry(events.firstOffset(), position, entries);
        case LogRecord.Commit commit -> {
          long entryCount = IndexFile.writeEntries(index, committed.entryCount(), entries);
          entries = new BinaryWriter();
          mergeCursors(commit.cursors(), cursors);
          replaceTokens(commit.tokens(), tokens);
          committed = new Tail(frame.get().endPosition(), commit.nextOffset(), entryCount);
        }
      }
      position = frame.get().endPosition();
      frame = RecordFile.readFrame(log, position, size);
    }
    return committed;
  }

  private void truncateToTail() throws IOException {
    log.truncate(tail.length());
    log.force();
    truncationPending = false;
  }

  private static void mergeCursors(
      Map<FeedId, RangePositions> source, Map<FeedId, RangePositions> target) {
    source.forEach(
        (feed, positions) -> target.merge(feed, positions, RangePositions::mergeByMaximum));
  }

  private static void replaceTokens(
      Map<FeedId, RangePositions> source, Map<FeedId, RangePositions> target) {
    source.forEach(
        (feed, values) -> target.merge(feed, values, (old, added) -> added.fillGaps(old)));
  }

  /** Returns a live view of the tokens that are stored with the cursors. */
  public Map<FeedId, RangePositions> getTokens() {
    return Collections.unmodifiableMap(tokens);
  }

  /** Returns a live view of the durable cursors. */
  public Map<FeedId, RangePositions> getCursors() {
    return Collections.unmodifiableMap(cursors);
  }

  /** Returns the number of durable bytes. */
  long getLength() {
    return tail.length();
  }

  /** Returns the number of durable events. */
  public long getNextOffset() {
    return tail.nextOffset();
  }

  /**
   * Appends {@code events}, raises cursors to {@code changes} and stores {@code tokenChanges}, with
   * one fsync. After a failure or a crash, the log holds all or none.
   */
  public void append(
      List<byte[]> events,
      Map<FeedId, RangePositions> changes,
      Map<FeedId, RangePositions> tokenChanges)
      throws IOException {
    if (truncationPending) {
      truncateToTail();
    }
    Tail start = tail;
    BinaryWriter frames = new BinaryWriter(events.stream().mapToInt(e -> e.length + 8).sum() + 256);
    BinaryWriter entries = new BinaryWriter();
    long nextOffset = start.nextOffset();
    for (List<byte[]> part : partitionIntoFrames(events)) {
      IndexFile.encodeEntry(nextOffset, start.length() + frames.size(), entries);
      RecordFile.encodeFrame(new LogRecord.Events(nextOffset, part), frames, start.length());
      nextOffset += part.size();
    }
    long commitPosition = start.length() + frames.size();
    boolean checkpointDue = commitPosition - checkpoint.position() >= checkpointIntervalBytes;
    Map<FeedId, RangePositions> logged = new LinkedHashMap<>(changes);
    if (checkpointDue) {
      mergeCursors(cursors, logged);
    }
    Map<FeedId, RangePositions> loggedTokens =
        new LinkedHashMap<>(checkpointDue ? tokens : Map.of());
    replaceTokens(tokenChanges, loggedTokens);
    RecordFile.encodeFrame(
        new LogRecord.Commit(nextOffset, logged, loggedTokens), frames, start.length());

    long entryCount = IndexFile.writeEntries(index, start.entryCount(), entries);
    if (checkpointDue) {
      index.force();
    }
    writeDurably(frames);

    mergeCursors(changes, cursors);
    replaceTokens(tokenChanges, tokens);
    tail = new Tail(start.length() + frames.size(), nextOffset, entryCount);
    if (checkpointDue) {
      checkpoint = new Checkpoint(commitPosition, entryCount);
    }
    IndexFile.writeHeader(index, new Header(checkpoint, tail.length()), !tokens.isEmpty());
  }

  private void writeDurably(BinaryWriter frames) throws IOException {
    try {
      log.write(tail.length(), frames.toByteBuffer());
      log.force();
    } catch (IOException failure) {
      // After a failed fsync, the page cache may hold bytes that a restart would take for durable.
      truncationPending = true;
      try {
        truncateToTail();
      } catch (IOException e) {
        failure.addSuppressed(e);
      }
      throw failure;
    }
  }

  private static List<List<byte[]>> partitionIntoFrames(List<byte[]> events) {
    List<List<byte[]>> parts = new ArrayList<>();
    int partStart = 0;
    int byteCount = 0;
    for (int end = 1; end <= events.size(); end++) {
      byteCount += events.get(end - 1).length;
      if (byteCount >= TARGET_FRAME_BYTES || end == events.size()) {
        parts.add(events.subList(partStart, end));
        partStart = end;
        byteCount = 0;
      }
    }
    return parts;
  }

  /** Reads from {@code offset} until {@code maxEventCount} or {@code maxByteCount} is reached. */
  public List<byte[]> read(long offset, int maxEventCount, int maxByteCount) throws IOException {
    Tail end = tail;
    long eventCount = Math.min(maxEventCount, end.nextOffset() - offset);
    if (eventCount <= 0) {
      return List.of();
    }
    List<byte[]> result = new ArrayList<>();
    long byteCount = 0;
    long position = IndexFile.findFramePosition(index, end.entryCount(), offset);
    while (result.size() < eventCount && byteCount < maxByteCount) {
      Optional<Frame> frame = RecordFile.readFrame(log, position, end.length());
      if (frame.isEmpty()) {
        throw createDamageError(position);
      }
      if (frame.get().record() instanceof LogRecord.Events(long first, List<byte[]> events)) {
        long skipCount = offset + result.size() - first;
        if (skipCount < 0) {
          throw createDamageError(position);
        }
        for (long i = skipCount; i < events.size() && result.size() < eventCount; i++) {
          result.add(events.get((int) i));
          byteCount += result.getLast().length;
        }
      }
      position = frame.get().endPosition();
    }
    return result;
  }

  private CorruptDataException createDamageError(long position) {
    return new CorruptDataException(
        "[%s] is damaged at position %d, or [%s] is damaged and must be deleted"
            .formatted(log, position, index));
  }

  @Override
  public void close() throws IOException {
    try (index) {
      log.close();
    }
  }
}
