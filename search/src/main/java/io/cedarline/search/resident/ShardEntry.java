package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * The cached values of one key for all segments of one shard, so that a search needs one look-up
 * for a shard and not one for each segment. After a refresh, only new segments are loaded.
 * Thread-safe.
 */
final class ShardEntry {
  private static final int OVERHEAD_BYTES = 320;
  private static final Snapshot EMPTY =
      new Snapshot(Long.MIN_VALUE, new long[0], new Accountable[0], 0);

  private volatile Snapshot snapshot = EMPTY;
  private volatile long weighedBytes;

  /** Holds no reader, so an unused entry does not keep one reachable. */
  private static final class Snapshot {
    final long readerVersion;
    final long[] segmentIds;
    final @Nullable Accountable[] values;
    final long sizeBytes;

    Snapshot(
        long readerVersion, long[] segmentIds, @Nullable Accountable[] values, long sizeBytes) {
      this.readerVersion = readerVersion;
      this.segmentIds = segmentIds;
      this.values = values;
      this.sizeBytes = sizeBytes;
    }
  }

  /** Returns null unless the values are those of the segments of {@code shard}. */
  @Nullable Accountable @Nullable [] findValues(ShardSegments shard) {
    Snapshot current = snapshot;
    return Arrays.equals(current.segmentIds, shard.getSegmentIds()) ? current.values : null;
  }

  /** Searches that need the same entry wait here, instead of all loading it. */
  synchronized @Nullable Accountable[] updateValues(
      ShardSegments shard, List<Segment> segments, SegmentLoader<?> loader) throws IOException {
    Snapshot previous = snapshot;
    long[] ids = shard.getSegmentIds();
    @Nullable Accountable[] values = new Accountable[ids.length];
    @Nullable Accountable[] dropped = previous.values.clone();
    long sizeBytes = previous.sizeBytes;
    for (int i = 0; i < ids.length; i++) {
      int previousIndex = indexOf(previous.segmentIds, ids[i]);
      if (previousIndex >= 0) {
        values[i] = previous.values[previousIndex];
        dropped[previousIndex] = null;
      } else {
        values[i] = loader.load(segments.get(i));
        sizeBytes += measureBytes(values[i]);
      }
    }
    for (Accountable value : dropped) {
      sizeBytes -= measureBytes(value);
    }
    if (shard.getVersion() >= previous.readerVersion) {
      snapshot = new Snapshot(shard.getVersion(), ids, values, sizeBytes);
    }
    return values;
  }

  private static int indexOf(long[] ids, long id) {
    for (int i = 0; i < ids.length; i++) {
      if (ids[i] == id) {
        return i;
      }
    }
    return -1;
  }

  private static long measureBytes(@Nullable Accountable value) {
    return value == null ? 0 : value.ramBytesUsed();
  }

  long getSizeBytes() {
    return snapshot.sizeBytes;
  }

  int weigh(ResidentKey<?> key) {
    weighedBytes = snapshot.sizeBytes;
    return Math.clamp(OVERHEAD_BYTES + key.estimateBytes() + weighedBytes, 0, Integer.MAX_VALUE);
  }

  /** Small changes are ignored, because most entries change slightly with every refresh. */
  boolean hasWeightChanged() {
    return Math.abs(snapshot.sizeBytes - weighedBytes) > (weighedBytes + OVERHEAD_BYTES) / 8;
  }
}
