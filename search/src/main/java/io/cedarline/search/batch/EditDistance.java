package io.cedarline.search.batch;

import io.cedarline.search.resident.TermSignature;
import java.util.Arrays;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Measures how far terms are from the term of a fuzzy query, as Lucene's automata do. One thread
 * owns an instance.
 */
public final class EditDistance {
  /** The cost of measuring a distance is quadratic in the length. */
  private static final int MAX_TERM_BYTES = 128;

  private final long signature;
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

  public EditDistance(FuzzyQuery query) {
    signature = TermSignature.compute(query.getTerm().bytes());
    target = query.getTerm().text().codePoints().toArray();
    prefixLength = Math.min(query.getPrefixLength(), target.length);
    maxEdits = query.getMaxEdits();
    allowsTranspositions = query.getTranspositions();
    row = new int[target.length + 1];
    previousRow = new int[target.length + 1];
    olderRow = new int[target.length + 1];
  }

  public static boolean isSupported(FuzzyQuery query) {
    return query.getTerm().bytes().length <= MAX_TERM_BYTES;
  }

  public boolean matchesTerm(BytesRef term) {
    return TermSignature.mayBeWithin(signature, TermSignature.compute(term), maxEdits)
        && !Float.isNaN(computeBoost(term));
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
