package io.cedarline.storage.log;

import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The groups of a node, as the result of all {@link LogRecord}s so far. Recovery and live changes
 * go through the same {@link #apply}. Recovery owns it first, then the {@link GroupCommitter}.
 */
final class GroupRegistry {
  /** The input of a checkpoint: the state after the batch {@code sequence}. */
  record Snapshot(long sequence, List<GroupImage> groups, List<SegmentEnd> segments) {}

  /** A segment and its last index when the snapshot was captured. */
  record SegmentEnd(Segment segment, long lastIndex) {}

  private final SortedMap<ShardId, GroupState> groups = new TreeMap<>();
  private final SegmentTable segmentTable;
  private final long segmentBytes;

  GroupRegistry(SegmentTable segmentTable, long segmentBytes) {
    this.segmentTable = segmentTable;
    this.segmentBytes = segmentBytes;
  }

  SegmentTable getSegmentTable() {
    return segmentTable;
  }

  List<GroupState> listGroups() {
    return List.copyOf(groups.values());
  }

  boolean contains(ShardId shard) {
    return groups.containsKey(shard);
  }

  /** Applies {@code record} or throws without any change. Returns the groups that it created. */
  List<GroupState> apply(LogRecord record) {
    switch (record) {
      case LogRecord.Put put -> {
        requireNoOtherOverlap(put.image().shard());
        return putGroups(List.of(put.image()), put.segments());
      }
      case LogRecord.Fork fork -> {
        return forkGroup(fork.parent(), fork.splitIndex(), fork.childHardState());
      }
      case LogRecord.Append append ->
          getWritableGroup(append.shard())
              .append(append.hardState(), append.entries(), segmentBytes);
      case LogRecord.Trim trim -> getWritableGroup(trim.shard()).trimPrefix(trim.newFirstIndex());
      case LogRecord.Delete delete -> removeGroup(delete.shard());
    }
    return List.of();
  }

  /** Adds groups, which may also use the given new segments, in place of any with their ids. */
  List<GroupState> putGroups(List<GroupImage> images, List<SegmentInfo> newSegments) {
    List<Segment> added = newSegments.stream().map(segmentTable::add).toList();
    added.forEach(Segment::seal);
    List<GroupState> created = new ArrayList<>();
    for (GroupImage image : images) {
      GroupState group = new GroupState(image, segmentTable);
      removeGroup(image.shard());
      groups.put(image.shard(), group);
      created.add(group);
    }
    added.forEach(segmentTable::release);
    return created;
  }

  private List<GroupState> forkGroup(ShardId parent, long splitIndex, HardState hardState) {
    GroupImage prefix = getWritableGroup(parent).captureImage(splitIndex);
    List<GroupImage.Split> splits = new ArrayList<>(prefix.splits());
    splits.add(new GroupImage.Split(parent, splitIndex));
    List<GroupImage> images = new ArrayList<>();
    for (ShardId child : parent.getChildren()) {
      images.add(
          new GroupImage(
              child,
              prefix.replica(),
              hardState,
              false,
              prefix.outline(),
              List.copyOf(splits),
              prefix.segmentIds()));
    }
    List<GroupState> children = putGroups(images, List.of());
    removeGroup(parent);
    return children;
  }

  private void removeGroup(ShardId shard) {
    GroupState group = groups.remove(shard);
    if (group != null) {
      group.close();
    }
  }

  private void requireNoOtherOverlap(ShardId shard) {
    for (ShardId other : groups.keySet()) {
      if (other.overlaps(shard) && !other.equals(shard)) {
        throw new IllegalStateException(
            "shard [" + shard + "] overlaps the local shard [" + other + "]");
      }
    }
  }

  private GroupState getWritableGroup(ShardId shard) {
    GroupState group = groups.get(shard);
    if (group == null) {
      throw new IllegalStateException("there is no log of shard [" + shard + "]");
    }
    group.requireWritable();
    return group;
  }

  Snapshot captureSnapshot(long sequence) {
    return new Snapshot(
        sequence,
        groups.values().stream().map(group -> group.captureImage(group.getLastIndex())).toList(),
        segmentTable.listSegments().stream()
            .map(segment -> new SegmentEnd(segment, segment.getLastIndex()))
            .toList());
  }
}
