package io.cedarline.search.resident;

import io.cedarline.common.runtime.AbortedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * The cached values of one key for the segments of one index, so that a search needs one look-up
 * and not one for each segment. After a refresh, only new segments are loaded. It holds no reader,
 * so an unused entry does not keep one reachable. Thread-safe.
 */
final class CacheEntry {
  private static final int OVERHEAD_BYTES = 320;
  private static final int BYTES_PER_SEGMENT = 12;
  private static final Snapshot EMPTY = new Snapshot(new long[0], new Object[0], new long[0]);

  /**
   * The values of the segments of one group, in its order. Copying them reads no value, which would
   * be a cache miss: their sizes are kept, and a store into an array of objects checks no type.
   */
  private record Snapshot(long[] segmentIds, @Nullable Object[] values, long[] byteCounts) {}

  private record SegmentValue(long segmentId, @Nullable Object value, long byteCount) {}

  /** For the group of the last search. */
  private volatile Snapshot snapshot = EMPTY;

  /** For large open segments outside that group. Guarded by this. */
  private List<SegmentValue> otherValues = List.of();

  /** Written under this. */
  private volatile long sizeBytes;

  /** The initial value makes {@link #hasWeightChanged} true for a new entry. */
  private volatile long weighedBytes = -OVERHEAD_BYTES;

  /** Returns null unless the last search had the segments of {@code group}. */
  @Nullable Object @Nullable [] findValues(SegmentGroup group) {
    Snapshot current = snapshot;
    return Arrays.equals(current.segmentIds, group.getSegmentIds()) ? current.values : null;
  }

  /**
   * Searches that need the same entry wait here, instead of all loading it. If {@code loader}
   * fails, the next search continues with the segment that failed.
   */
  synchronized @Nullable Object[] updateValues(
      SegmentGroup group, LongPredicate isSegmentRetained, SegmentLoader<?> loader)
      throws IOException {
    Update update = new Update(group, isSegmentRetained);
    for (int i = 0; i < snapshot.segmentIds.length; i++) {
      update.keepValue(snapshot.segmentIds[i], snapshot.values[i], snapshot.byteCounts[i]);
    }
    for (int i = 0; i < otherValues.size(); i++) {
      SegmentValue other = otherValues.get(i);
      update.keepValue(other.segmentId, other.value, other.byteCount);
    }
    try {
      update.loadMissingValues(loader);
      snapshot = new Snapshot(group.getSegmentIds(), update.values, update.byteCounts);
    } catch (NotResidentException | AbortedException e) {
      update.moveValuesToOthers();
      snapshot = EMPTY;
      finishUpdate(update);
      throw e;
    }
    finishUpdate(update);
    return update.values;
  }

  private synchronized void finishUpdate(Update update) {
    otherValues = List.copyOf(update.others);
    sizeBytes += update.addedBytes;
  }

  /** Sorts the known values by whether a group has their segments. One thread owns it. */
  private static final class Update {
    final SegmentGroup group;
    final LongPredicate isSegmentRetained;
    final @Nullable Object[] values;
    final long[] byteCounts;
    final boolean[] isKnown;
    final List<SegmentValue> others = new ArrayList<>();
    long addedBytes;

    Update(SegmentGroup group, LongPredicate isSegmentRetained) {
      this.group = group;
      this.isSegmentRetained = isSegmentRetained;
      values = new Object[group.getSegmentIds().length];
      byteCounts = new long[values.length];
      isKnown = new boolean[values.length];
    }

    void keepValue(long segmentId, @Nullable Object value, long byteCount) {
      int index = group.findIndex(segmentId);
      if (index >= 0) {
        values[index] = value;
        byteCounts[index] = byteCount;
        isKnown[index] = true;
      } else if (value != null && isSegmentRetained.test(segmentId)) {
        others.add(new SegmentValue(segmentId, value, byteCount));
      } else {
        addedBytes -= byteCount;
      }
    }

    void loadMissingValues(SegmentLoader<?> loader) throws IOException {
      for (int i = 0; i < values.length; i++) {
        if (!isKnown[i]) {
          Accountable value = loader.load(group.getSegments().get(i));
          values[i] = value;
          byteCounts[i] = value == null ? 0 : value.ramBytesUsed();
          isKnown[i] = true;
          addedBytes += byteCounts[i];
        }
      }
    }

    void moveValuesToOthers() {
      for (int i = 0; i < values.length; i++) {
        if (values[i] != null) {
          others.add(new SegmentValue(group.getSegmentIds()[i], values[i], byteCounts[i]));
        }
      }
    }
  }

  /** Returns the value of one segment. No search waits while it loads. */
  @Nullable Accountable preloadValue(Segment segment, SegmentLoader<?> loader) throws IOException {
    long segmentId = segment.columns().getId();
    Accountable value = findValue(segmentId);
    if (value == null) {
      value = loader.load(segment);
      addOtherValue(segmentId, value);
    }
    return value;
  }

  private synchronized @Nullable Accountable findValue(long segmentId) {
    for (int i = 0; i < snapshot.segmentIds.length; i++) {
      if (snapshot.segmentIds[i] == segmentId) {
        return (Accountable) snapshot.values[i];
      }
    }
    for (SegmentValue other : otherValues) {
      if (other.segmentId == segmentId) {
        return (Accountable) other.value;
      }
    }
    return null;
  }

  private synchronized void addOtherValue(long segmentId, @Nullable Accountable value) {
    if (value != null && findValue(segmentId) == null) {
      otherValues = new ArrayList<>(otherValues);
      otherValues.add(new SegmentValue(segmentId, value, value.ramBytesUsed()));
      sizeBytes += value.ramBytesUsed();
    }
  }

  /** Frees the values of closed segments, which otherwise stay until the next search. */
  synchronized void removeClosedSegments(LongPredicate isSegmentOpen) {
    for (int i = 0; i < snapshot.segmentIds.length; i++) {
      // No search reads this array any more, because one of its segments is closed.
      if (snapshot.values[i] != null && !isSegmentOpen.test(snapshot.segmentIds[i])) {
        sizeBytes -= snapshot.byteCounts[i];
        snapshot.byteCounts[i] = 0;
        snapshot.values[i] = null;
      }
    }
    List<SegmentValue> openValues = new ArrayList<>();
    for (SegmentValue other : otherValues) {
      if (isSegmentOpen.test(other.segmentId)) {
        openValues.add(other);
      } else {
        sizeBytes -= other.byteCount;
      }
    }
    if (openValues.size() < otherValues.size()) {
      otherValues = List.copyOf(openValues);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  long weigh(ResidentKey<?> key) {
    weighedBytes = measureHeldBytes();
    return OVERHEAD_BYTES + key.estimateBytes() + weighedBytes;
  }

  private long measureHeldBytes() {
    return sizeBytes + (long) BYTES_PER_SEGMENT * snapshot.values.length;
  }

  /** Small changes are ignored, because most entries change slightly with every refresh. */
  boolean hasWeightChanged() {
    return Math.abs(measureHeldBytes() - weighedBytes) > (weighedBytes + OVERHEAD_BYTES) / 16;
  }
}
