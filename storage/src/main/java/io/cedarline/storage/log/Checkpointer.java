package io.cedarline.storage.log;

import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.log.GroupRegistry.SegmentEnd;
import io.cedarline.storage.log.GroupRegistry.Snapshot;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Makes a snapshot durable without the write-ahead log. The checkpoint thread calls it. */
record Checkpointer(
    LogDirectory directory, Incarnation incarnation, LogStoreOptions options, DiskReserve reserve) {
  /**
   * Writes the segments and then the manifest, using the reserve if needed.
   *
   * @throws DiskFullException if even that is not enough; the previous checkpoint stays valid
   */
  void writeCheckpoint(Snapshot snapshot) {
    try {
      writeFiles(snapshot);
    } catch (DiskFullException _) {
      reserve.release();
      writeFiles(snapshot);
    }
    evictEntries(snapshot);
  }

  private void writeFiles(Snapshot snapshot) {
    List<Segment> segments = snapshot.segments().stream().map(SegmentEnd::segment).toList();
    segments.forEach(segment -> segment.flush(options.blockBytes()));
    directory.disk().syncDirectory(directory.getSegmentsPath());
    List<SegmentInfo> infos = segments.stream().map(Segment::getInfo).toList();
    directory
        .getManifestFile()
        .write(new Manifest(incarnation, snapshot.sequence(), snapshot.groups(), infos));
  }

  private void evictEntries(Snapshot snapshot) {
    Set<Long> lastSegmentIds =
        snapshot.groups().stream()
            .filter(group -> !group.segmentIds().isEmpty())
            .map(group -> group.segmentIds().getLast())
            .collect(Collectors.toSet());
    long tailBytes = options.tailBytes() / Math.max(1, lastSegmentIds.size());
    for (SegmentEnd end : snapshot.segments()) {
      Segment segment = end.segment();
      if (!segment.isDeleted()) {
        segment.evict(end.lastIndex(), lastSegmentIds.contains(segment.getId()) ? tailBytes : 0);
      }
    }
  }
}
