package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * Identifies data that is derived from a set, and only saves time. Building it costs several scans
 * of the set, so it is built only if the cache will keep it.
 */
interface OptionalKey<V extends Accountable> extends ResidentKey<V> {
  /** Derives the data of one segment. */
  @FunctionalInterface
  interface Builder<S, V> {
    /** Returns null if {@code set} needs no such data. */
    @Nullable V build(Segment segment, S set) throws IOException;
  }

  /** Returns how often the data must have been requested before, even if memory is free. */
  default int getMinReuseCount() {
    return 0;
  }

  /** Returns roughly the size of the data of a set with {@code documentCount} documents. */
  default long estimateValueBytes(int documentCount) {
    return (long) Integer.BYTES * documentCount;
  }
}
