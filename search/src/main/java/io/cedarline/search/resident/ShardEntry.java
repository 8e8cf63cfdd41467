package io.cedarline.search.resident;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * The cached values of one key for all segments of one shard, so that a search needs one look-up
 * for a shard and not one for each segment. After a refresh, only new segments are loaded.
 * Thread-safe.
 */
final class ShardEntry {
  private static final int OVERHEAD_BYTES = 320;

  private volatile Snapshot snapshot =
      new Snapshot(Long.MIN_VALUE, List.of(), new Accountable[0], 0);
  private volatile long weighedBytes;

  /** Holds no reader, so an unused entry does not keep one reachable. */
  private static final class Snapshot {
    final long readerVersion;
    final List<IndexReader.CacheKey> segmentKeys;
    final @Nullable Accountable[] values;
    final long sizeBytes;

    Snapshot(
        long readerVersion,
        List<IndexReader.CacheKey> segmentKeys,
        @Nullable Accountable[] values,
        long sizeBytes) {
      this.readerVersion = readerVersion;
      this.segmentKeys = segmentKeys;
      this.values = values;
      this.sizeBytes = sizeBytes;
    }
  }

  /** Returns null unless the values are those of the segments of {@code shard}. */
  @Nullable Accountable @Nullable [] findValues(ShardSegments shard) {
    Snapshot current = snapshot;
    return current.segmentKeys.equals(shard.getSegmentKeys()) ? current.values : null;
  }

  /** Searches that need the same entry wait here, instead of all loading it. */
  synchronized @Nullable Accountable[] updateValues(
      ShardSegments shard, List<Segment> segments, SegmentLoader<?> loader) throws IOException {
    Snapshot previous = snapshot;
    List<IndexReader.CacheKey> keys = shard.getSegmentKeys();
    @Nullable Accountable[] values = new Accountable[keys.size()];
    for (int i = 0; i < values.length; i++) {
      int previousIndex = previous.segmentKeys.indexOf(keys.get(i));
      values[i] =
          previousIndex >= 0 ? previous.values[previousIndex] : loader.load(segments.get(i));
    }
    if (shard.getVersion() >= previous.readerVersion) {
      long sizeBytes =
          Arrays.stream(values).mapToLong(value -> value == null ? 8 : value.ramBytesUsed()).sum();
      snapshot = new Snapshot(shard.getVersion(), keys, values, sizeBytes);
    }
    return values;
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
