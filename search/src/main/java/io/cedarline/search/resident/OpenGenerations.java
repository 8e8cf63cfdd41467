package io.cedarline.search.resident;

import io.cedarline.search.index.SearchIndexId;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.lucene.index.LeafReader;

/** Tracks whether some index has open segments of two generations. Thread-safe. */
final class OpenGenerations {
  private record Generation(UUID indexUuid, int number) {}

  private final Runnable changeListener;

  /** Guarded by this. */
  private final Map<Generation, Integer> segmentCounts = new HashMap<>();

  private volatile boolean hasOverlap;

  /** Runs {@code changeListener}, outside the monitor, after {@link #hasOverlap} has changed. */
  OpenGenerations(Runnable changeListener) {
    this.changeListener = changeListener;
  }

  boolean hasOverlap() {
    return hasOverlap;
  }

  /** Counts {@code segment} until it closes. */
  void addSegment(SearchIndexId index, LeafReader segment) {
    Generation generation = new Generation(index.shardId().indexUuid(), index.generation());
    updateCount(generation, 1);
    segment.getCoreCacheHelper().addClosedListener(_ -> updateCount(generation, -1));
  }

  private void updateCount(Generation generation, int increment) {
    boolean hasChanged;
    synchronized (this) {
      segmentCounts.merge(generation, increment, Integer::sum);
      segmentCounts.remove(generation, 0);
      long indexCount =
          segmentCounts.keySet().stream().map(Generation::indexUuid).distinct().count();
      boolean hadOverlap = hasOverlap;
      hasOverlap = segmentCounts.size() > indexCount;
      hasChanged = hasOverlap != hadOverlap;
    }
    if (hasChanged) {
      changeListener.run();
    }
  }
}
