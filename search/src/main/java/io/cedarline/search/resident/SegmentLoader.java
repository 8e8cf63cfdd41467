package io.cedarline.search.resident;

import java.io.IOException;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/** Computes cached data from one segment. */
@FunctionalInterface
public interface SegmentLoader<V extends Accountable> {
  /** Returns null if the segment has no such data. */
  @Nullable V load(Segment segment) throws IOException;
}
