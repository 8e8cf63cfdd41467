package io.cedarline.queue.log;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.file.Directories;
import io.cedarline.common.id.RangePositions;
import io.cedarline.common.sink.FeedId;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/**
 * A topic as a sequence of {@link TopicLog} segments, so that old events can be deleted. The
 * segment from offset 0 is in the topic's directory, and each later one in a subdirectory that is
 * named after its first offset. The last segment has all cursors, and is never deleted.
 *
 * <p>One thread at a time appends and reads cursors; any thread may read and delete events. {@code
 * this} guards the opening, adding and deleting of segments.
 */
public final class SegmentedLog implements Closeable {
  /** Bounds how much of a segment its opening scans. */
  private static final long CHECKPOINT_INTERVAL_BYTES = 32 << 20;

  private static final String LOG_NAME = "events.log";
  private static final String INDEX_NAME = "events.index";

  /** A segment is renamed from this directory once complete, and to it before its deletion. */
  private static final String TEMPORARY_NAME = "temporary";

  private record Segment(long firstOffset, TopicLog log) {}

  private final Path directory;
  private final long segmentBytes;
  private final NavigableSet<Long> firstOffsets = new ConcurrentSkipListSet<>();
  private final Map<Long, Segment> openSegments = new HashMap<>();
  private final EpochFile epochs;
  private volatile Segment active;

  /** Creates or recovers the log. A segment takes appends until it has {@code segmentBytes}. */
  public SegmentedLog(Path directory, long segmentBytes) throws IOException {
    this.directory = directory;
    this.segmentBytes = segmentBytes;
    Directories.createDirectoryDurably(directory);
    epochs = new EpochFile(directory);
    try (Stream<Path> children = Files.list(directory)) {
      children
          .map(child -> child.getFileName().toString())
          .filter(name -> name.matches("[1-9][0-9]{0,17}"))
          .forEach(name -> firstOffsets.add(Long.parseLong(name)));
    }
    if (firstOffsets.isEmpty() || Files.exists(directory.resolve(LOG_NAME))) {
      firstOffsets.add(0L);
    }
    active = openSegment(firstOffsets.last());
    try {
      if (active.firstOffset > 0 && getCursors().isEmpty()) {
        restoreCursors();
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns whether the creation of the log in {@code directory} ended before its headers. */
  public static boolean isUninitialized(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .map(Path::toFile)
          .allMatch(
              file ->
                  switch (file.getName()) {
                    case LOG_NAME -> file.length() <= RecordFile.FIRST_FRAME_POSITION;
                    case INDEX_NAME -> file.length() < IndexFile.HEADER_BYTES;
                    default -> false;
                  });
    }
  }

  /** A repair has truncated the first commit, which repeats the previous segment's cursors. */
  private void restoreCursors() throws IOException {
    Long previousOffset = firstOffsets.lower(active.firstOffset);
    Segment previous = previousOffset == null ? null : openSegment(previousOffset);
    if (previous == null
        || previous.firstOffset + previous.log.getNextOffset() != active.firstOffset) {
      throw new CorruptDataException(
          ("[%s] has lost the topic's cursors, and no segment ends at offset %d, so the cluster"
                  + " would repeat events. To start the topic again at offset 0, remove [%s]")
              .formatted(resolveSegment(active.firstOffset), active.firstOffset, directory));
    }
    active.log.append(List.of(), previous.log.getCursors(), previous.log.getTokens());
  }

  private Path resolveSegment(long firstOffset) {
    return firstOffset == 0 ? directory : directory.resolve(Long.toString(firstOffset));
  }

  private synchronized Segment openSegment(long firstOffset) throws IOException {
    Segment segment = openSegments.get(firstOffset);
    if (segment == null) {
      // The rename that added the segment may not be durable yet.
      Directories.syncDirectory(directory);
      segment = new Segment(firstOffset, openFiles(resolveSegment(firstOffset)));
      openSegments.put(firstOffset, segment);
    }
    return segment;
  }

  private static TopicLog openFiles(Path segmentDirectory) throws IOException {
    DataFile log = new ChannelFile(segmentDirectory.resolve(LOG_NAME));
    DataFile index = null;
    try {
      index = new ChannelFile(segmentDirectory.resolve(INDEX_NAME));
      Directories.syncDirectory(segmentDirectory);
      return new TopicLog(log, index, CHECKPOINT_INTERVAL_BYTES);
    } catch (IOException | RuntimeException e) {
      log.close();
      if (index != null) {
        index.close();
      }
      throw e;
    }
  }

  /** Returns the durable cursors. */
  public Map<FeedId, RangePositions> getCursors() {
    return active.log.getCursors();
  }

  public Map<FeedId, RangePositions> getTokens() {
    return active.log.getTokens();
  }

  public EpochFile getEpochs() {
    return epochs;
  }

  public long getFirstOffset() {
    return firstOffsets.first();
  }

  /** Returns the offset after the last durable event. */
  public long getNextOffset() {
    Segment segment = active;
    return segment.firstOffset + segment.log.getNextOffset();
  }

  /** See {@link TopicLog#append}. */
  public void append(
      List<byte[]> events,
      Map<FeedId, RangePositions> changes,
      Map<FeedId, RangePositions> tokenChanges)
      throws IOException {
    if (!events.isEmpty()) {
      epochs.beginEpoch(getNextOffset());
    }
    if (active.log.getNextOffset() > 0 && active.log.getLength() >= segmentBytes) {
      addSegment();
    }
    active.log.append(events, changes, tokenChanges);
  }

  /** After a failure, the next append repeats this, so the full segment never grows again. */
  private synchronized void addSegment() throws IOException {
    long firstOffset = getNextOffset();
    if (!Files.exists(resolveSegment(firstOffset))) {
      deleteTemporarySegment();
      Path temporary = Files.createDirectory(directory.resolve(TEMPORARY_NAME));
      try (TopicLog log = openFiles(temporary)) {
        log.append(List.of(), getCursors(), getTokens());
      }
      Files.move(temporary, resolveSegment(firstOffset), ATOMIC_MOVE);
    }
    active = openSegment(firstOffset);
    firstOffsets.add(firstOffset);
  }

  /** Reads as {@link TopicLog#read} does, but not past the end of a segment. */
  public List<byte[]> read(long offset, int maxEventCount, int maxByteCount) throws IOException {
    if (offset >= getNextOffset()) {
      return List.of();
    }
    Segment segment = findSegment(offset);
    List<byte[]> events;
    try {
      events = segment.log.read(offset - segment.firstOffset, maxEventCount, maxByteCount);
    } catch (ClosedChannelException e) {
      throw offset < getFirstOffset() ? new DeletedOffsetException(offset, getFirstOffset()) : e;
    }
    if (events.isEmpty()) {
      throw new CorruptDataException(
          "[%s] has no segment with offset %d".formatted(directory, offset));
    }
    return events;
  }

  private synchronized Segment findSegment(long offset) throws IOException {
    Long firstOffset = firstOffsets.floor(offset);
    if (firstOffset == null) {
      throw new DeletedOffsetException(offset, getFirstOffset());
    }
    return openSegment(firstOffset);
  }

  /** Durably deletes each segment but the last whose events are all before {@code offset}. */
  public synchronized void deleteSegmentsBefore(long offset) throws IOException {
    deleteTemporarySegment();
    long retainedOffset = Objects.requireNonNullElse(firstOffsets.floor(offset), 0L);
    while (getFirstOffset() < retainedOffset) {
      long firstOffset = firstOffsets.removeFirst();
      try {
        deleteSegment(firstOffset);
      } finally {
        if (Files.exists(resolveSegment(firstOffset).resolve(LOG_NAME))) {
          firstOffsets.add(firstOffset);
        }
      }
    }
  }

  private void deleteSegment(long firstOffset) throws IOException {
    Segment segment = openSegments.remove(firstOffset);
    if (segment != null) {
      segment.log.close();
    }
    if (firstOffset == 0) {
      deleteFiles(directory);
    } else {
      Files.move(resolveSegment(firstOffset), directory.resolve(TEMPORARY_NAME), ATOMIC_MOVE);
    }
    Directories.syncDirectory(directory);
    deleteTemporarySegment();
  }

  private void deleteTemporarySegment() throws IOException {
    deleteFiles(directory.resolve(TEMPORARY_NAME));
    Files.deleteIfExists(directory.resolve(TEMPORARY_NAME));
  }

  /** The index goes first, because a log without one is still a complete segment. */
  private static void deleteFiles(Path segmentDirectory) throws IOException {
    Files.deleteIfExists(segmentDirectory.resolve(INDEX_NAME));
    Files.deleteIfExists(segmentDirectory.resolve(LOG_NAME));
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : openSegments.values()) {
      segment.log.close();
    }
  }
}
