package io.cedarline.storage.log;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogEntry;
import io.cedarline.raft.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The current log of one group. The state is guarded by {@code this}, so any thread may read it.
 * Only the {@link GroupRegistry} changes it.
 */
final class GroupState {
  /** The entries that a group takes from one segment. */
  record Slice(Segment segment, long firstIndex, long lastIndex) {}

  private final SegmentTable segmentTable;
  private final ShardId shard;
  private final ReplicaId replica;
  private final List<GroupImage.Split> splits;
  private final LogOutline outline;

  /** By first index. Each supplies at least one retained entry, and holds one reference. */
  private final NavigableMap<Long, Segment> segments = new TreeMap<>();

  private HardState hardState;
  private boolean corrupt;
  private boolean closed;

  GroupState(GroupImage image, SegmentTable segmentTable) {
    this.segmentTable = segmentTable;
    shard = image.shard();
    replica = image.replica();
    splits = image.splits();
    outline = image.outline().copy();
    hardState = image.hardState();
    corrupt = image.corrupt();
    for (long id : image.segmentIds()) {
      Segment segment = segmentTable.retain(id);
      segments.put(segment.getFirstIndex(), segment);
    }
  }

  ShardId getShard() {
    return shard;
  }

  ReplicaId getReplica() {
    return replica;
  }

  List<GroupImage.Split> getSplits() {
    return splits;
  }

  synchronized HardState getHardState() {
    return hardState;
  }

  synchronized boolean isCorrupt() {
    return corrupt;
  }

  synchronized long getFirstIndex() {
    return outline.getFirstIndex();
  }

  synchronized long getLastIndex() {
    return outline.getLastIndex();
  }

  synchronized long getTerm(long index) {
    return outline.getTerm(index);
  }

  synchronized NavigableMap<Long, Membership> copyMemberships() {
    return outline.copyMemberships();
  }

  /** Returns the slice from {@code fromIndex} on, or null if that is beyond the last index. */
  synchronized @Nullable Slice findSlice(long fromIndex) {
    if (corrupt) {
      throw new CorruptDataException("the log of shard [" + shard + "] is corrupt");
    }
    if (fromIndex < outline.getFirstIndex()) {
      throw new LogTrimmedException(shard, fromIndex);
    }
    return fromIndex > outline.getLastIndex() ? null : getSlice(fromIndex);
  }

  private Slice getSlice(long fromIndex) {
    Segment segment = Objects.requireNonNull(segments.floorEntry(fromIndex)).getValue();
    Long nextStart = segments.higherKey(fromIndex);
    return new Slice(
        segment, fromIndex, nextStart == null ? outline.getLastIndex() : nextStart - 1);
  }

  /** Returns the slices that hold the retained entries between two indices, both inclusive. */
  synchronized List<Slice> listSlices(long fromIndex, long toIndex) {
    List<Slice> slices = new ArrayList<>();
    long index = Math.max(fromIndex, outline.getFirstIndex());
    while (index <= Math.min(toIndex, outline.getLastIndex())) {
      Slice slice = getSlice(index);
      slices.add(new Slice(slice.segment(), index, Math.min(toIndex, slice.lastIndex())));
      index = slice.lastIndex() + 1;
    }
    return slices;
  }

  /** Returns the image that this group would have if its log ended at {@code lastIndex}. */
  synchronized GroupImage captureImage(long lastIndex) {
    LogOutline prefix = outline.copy();
    prefix.truncateSuffix(lastIndex);
    List<Long> segmentIds =
        listSlices(0, lastIndex).stream().map(slice -> slice.segment().getId()).toList();
    return new GroupImage(shard, replica, hardState, corrupt, prefix, splits, segmentIds);
  }

  synchronized void requireWritable() {
    if (closed || corrupt) {
      throw new IllegalStateException(
          "the log of shard [" + shard + "] is " + (closed ? "closed" : "corrupt"));
    }
  }

  synchronized void append(
      @Nullable HardState newHardState, List<LogEntry> entries, long segmentBytes) {
    if (!entries.isEmpty()) {
      long startIndex = entries.getFirst().index();
      outline.requireIndex("the first appended index", startIndex, 1);
      for (int i = 1; i < entries.size(); i++) {
        if (entries.get(i).index() != startIndex + i) {
          throw new IllegalArgumentException(
              "index " + entries.get(i).index() + " follows index " + (startIndex + i - 1));
        }
      }
      if (startIndex <= outline.getLastIndex()) {
        outline.truncateSuffix(startIndex - 1);
        releaseUnusedSegments();
        sealLastSegment();
      }
      for (LogEntry entry : entries) {
        appendEntry(entry, segmentBytes);
      }
    }
    if (newHardState != null) {
      hardState = newHardState;
    }
  }

  private void appendEntry(LogEntry entry, long segmentBytes) {
    if (segments.isEmpty() || !getLastSegment().tryAppend(entry, segmentBytes)) {
      Segment segment =
          segmentTable.add(SegmentInfo.createEmpty(segmentTable.allocateId(), entry.index()));
      segment.tryAppend(entry, Long.MAX_VALUE);
      segments.put(entry.index(), segment);
    }
    outline.append(entry);
  }

  private Segment getLastSegment() {
    return Objects.requireNonNull(segments.lastEntry()).getValue();
  }

  /** Returns whether a segment holds an entry up to {@code index}, also a trimmed one. */
  synchronized boolean storesEntryUpTo(long index) {
    return segments.floorKey(index) != null;
  }

  synchronized void sealLastSegment() {
    if (!segments.isEmpty()) {
      getLastSegment().seal();
    }
  }

  synchronized void trimPrefix(long newFirstIndex) {
    outline.trimPrefix(newFirstIndex);
    releaseUnusedSegments();
  }

  private void releaseUnusedSegments() {
    if (outline.getFirstIndex() > outline.getLastIndex()) {
      releaseSegments(segments);
    } else {
      releaseSegments(segments.headMap(segments.floorKey(outline.getFirstIndex()), false));
      releaseSegments(segments.tailMap(outline.getLastIndex(), false));
    }
  }

  private void releaseSegments(NavigableMap<Long, Segment> unused) {
    unused.values().forEach(segmentTable::release);
    unused.clear();
  }

  synchronized void markSuspect() {
    hardState = hardState.withSuspect(true);
  }

  synchronized void markCorrupt() {
    corrupt = true;
  }

  /** Releases the segments, but keeps them readable for as long as they exist. */
  synchronized void close() {
    closed = true;
    sealLastSegment();
    segments.values().forEach(segmentTable::release);
  }
}
