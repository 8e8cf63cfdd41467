package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import org.jspecify.annotations.Nullable;

/**
 * Bounds first sort keys by that of a candidate. The keys of strings compare only within a segment,
 * so the candidate's string is looked up once in each. The searching thread owns an instance.
 */
final class FirstKeyBound {
  private final CandidateOrder order;
  private final long unboundedKey;

  /** By segment index. Both are empty if keys compare across segments. */
  private final @Nullable Candidate[] sources;

  private final long[] keys;

  FirstKeyBound(CandidateOrder order, long unboundedKey) {
    this.order = order;
    this.unboundedKey = unboundedKey;
    keys = new long[order.getKeys().getFirst() instanceof TermKey ? order.getSegmentCount() : 0];
    sources = new Candidate[keys.length];
  }

  long getKey(@Nullable Candidate candidate, Segment segment) {
    if (candidate == null) {
      return unboundedKey;
    }
    if (keys.length == 0) {
      return candidate.keys[0];
    }
    if (!candidate.equals(sources[segment.index()])) {
      sources[segment.index()] = candidate;
      keys[segment.index()] = order.translateFirstKey(candidate, segment);
    }
    return keys[segment.index()];
  }
}
