package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import org.jspecify.annotations.Nullable;

/**
 * What is known of some documents of one segment.
 *
 * @param firstRank the documents are in none of the cover's sets below this rank
 * @param tier further limits, if the documents form a tier of a term
 */
record ScoreLimits(Segment segment, int firstRank, @Nullable Tier tier) {
  /**
   * The limits of a tier.
   *
   * @param maxFieldFrequency bounds the frequency of every term of {@code field}
   */
  record Tier(
      SetFilter term,
      String field,
      int maxTermFrequency,
      int maxFieldFrequency,
      int minNorm,
      int maxNorm) {}

  boolean excludes(SetFilter set) {
    return set.coverRank < firstRank || set.findSet(segment) == null;
  }
}
