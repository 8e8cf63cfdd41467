package io.cedarline.storage.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Counts the references to each segment. The thread that owns its {@link GroupRegistry} owns it.
 */
final class SegmentTable {
  private final LogDirectory directory;
  private final Map<Long, Segment> segments = new TreeMap<>();
  private final Map<Long, Integer> referenceCounts = new TreeMap<>();
  private final List<Segment> releasedSegments = new ArrayList<>();
  private long nextId;

  SegmentTable(LogDirectory directory, long incarnationNumber) {
    this.directory = directory;
    nextId = incarnationNumber << Integer.SIZE;
  }

  long allocateId() {
    return nextId++;
  }

  /** Adds a segment with one reference, which the caller owns. */
  Segment add(SegmentInfo info) {
    Segment segment = new Segment(directory.getSegmentFile(info.id()), info);
    segments.put(info.id(), segment);
    return retain(info.id());
  }

  Segment retain(long id) {
    Segment segment = Objects.requireNonNull(segments.get(id), "unknown segment");
    referenceCounts.merge(id, 1, Integer::sum);
    return segment;
  }

  void release(Segment segment) {
    if (referenceCounts.merge(segment.getId(), -1, Integer::sum) == 0) {
      referenceCounts.remove(segment.getId());
      segments.remove(segment.getId());
      releasedSegments.add(segment);
    }
  }

  List<Segment> listSegments() {
    return List.copyOf(segments.values());
  }

  /** Returns the segments that lost their last reference since the previous call. */
  List<Segment> takeReleasedSegments() {
    List<Segment> released = List.copyOf(releasedSegments);
    releasedSegments.clear();
    return released;
  }
}
