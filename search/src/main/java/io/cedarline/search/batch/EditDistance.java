package io.cedarline.search.batch;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** Measures how far terms are from the term of a fuzzy query, as Lucene's automata do. */
final class EditDistance {
  private final int[] target;
  private final int prefixLength;
  private final int maxEdits;
  private final boolean allowsTranspositions;
  private int[] candidate = new int[0];
  private int candidateLength;

  /** Three consecutive rows of the distances between prefixes. */
  private int[] row;

  private int[] previousRow;
  private int[] olderRow;

  EditDistance(String text, int prefixLength, int maxEdits, boolean allowsTranspositions) {
    target = text.codePoints().toArray();
    this.prefixLength = Math.min(prefixLength, target.length);
    this.maxEdits = maxEdits;
    this.allowsTranspositions = allowsTranspositions;
    row = new int[target.length + 1];
    previousRow = new int[target.length + 1];
    olderRow = new int[target.length + 1];
  }

  /** Returns the boost that a fuzzy query gives {@code term}, or NaN if it does not match it. */
  float computeBoost(BytesRef term) {
    if (candidate.length < term.length) {
      candidate = new int[term.length];
    }
    candidateLength = UnicodeUtil.UTF8toUTF32(term, candidate);
    if (Math.abs(candidateLength - target.length) > maxEdits
        || candidateLength < prefixLength
        || !Arrays.equals(candidate, 0, prefixLength, target, 0, prefixLength)) {
      return Float.NaN;
    }
    int distance = measureCandidate();
    if (distance > maxEdits) {
      return Float.NaN;
    }
    return distance == 0 ? 1 : 1f - (float) distance / Math.min(candidateLength, target.length);
  }

  /** Returns the distance after the prefix, or any larger number if it exceeds the maximum. */
  private int measureCandidate() {
    for (int j = prefixLength; j <= target.length; j++) {
      row[j] = j - prefixLength;
    }
    for (int i = prefixLength; i < candidateLength; i++) {
      int[] recycled = olderRow;
      olderRow = previousRow;
      previousRow = row;
      row = recycled;
      if (fillRow(i) > maxEdits) {
        return maxEdits + 1;
      }
    }
    return row[target.length];
  }

  /** Computes the row that ends with character {@code i}, and returns its lowest distance. */
  private int fillRow(int i) {
    row[prefixLength] = i + 1 - prefixLength;
    int lowest = row[prefixLength];
    for (int j = prefixLength; j < target.length; j++) {
      int substitution = previousRow[j] + (candidate[i] == target[j] ? 0 : 1);
      int distance = Math.min(substitution, Math.min(previousRow[j + 1], row[j]) + 1);
      if (allowsTranspositions
          && i > prefixLength
          && j > prefixLength
          && candidate[i] == target[j - 1]
          && candidate[i - 1] == target[j]) {
        distance = Math.min(distance, olderRow[j - 1] + 1);
      }
      row[j + 1] = distance;
      lowest = Math.min(lowest, distance);
    }
    return lowest;
  }
}
