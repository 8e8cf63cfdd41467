package io.cedarline.search.vector;

import java.util.Arrays;
import org.apache.lucene.internal.hppc.FloatArrayList;

/** Measures how rare a filter's matches are near the target. The searching thread owns it. */
final class MatchDensity {
  private static final int MAX_DENSITY_RATIO = 4;

  /** Added to the expected number of matches, so that a few nodes do not decide by chance. */
  private static final int MATCH_COUNT_MARGIN = 32;

  private final FloatArrayList matchedScores = new FloatArrayList();
  private final FloatArrayList rejectedScores = new FloatArrayList();

  void addTestedNode(float score, boolean isMatch) {
    (isMatch ? matchedScores : rejectedScores).add(score);
  }

  /**
   * Returns the highest share of matches among all vectors that is plausible for the ranks of the
   * best {@code maxMatchCount} matches among the tested nodes. Each rank counts, because a
   * traversal that has left an excluded cluster finds matches at their usual density or more.
   */
  double computeMaxMatchShare(int maxMatchCount) {
    double maxShare = 1;
    if (rejectedScores.size() < MATCH_COUNT_MARGIN) {
      return maxShare;
    }
    float[] matched = sortScores(matchedScores);
    float[] rejected = sortScores(rejectedScores);
    int rejectedCount = 0;
    for (int matchCount = 1; matchCount <= Math.min(maxMatchCount, matched.length); matchCount++) {
      while (rejectedCount < rejected.length
          && rejected[rejected.length - 1 - rejectedCount] > matched[matched.length - matchCount]) {
        rejectedCount++;
      }
      double expectedCount = MAX_DENSITY_RATIO * matchCount + MATCH_COUNT_MARGIN;
      maxShare = Math.min(maxShare, expectedCount / (matchCount + rejectedCount));
    }
    return maxShare;
  }

  private static float[] sortScores(FloatArrayList scores) {
    float[] sorted = scores.toArray();
    Arrays.sort(sorted);
    return sorted;
  }
}
