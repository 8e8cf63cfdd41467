package io.cedarline.search.resident;

import java.util.Arrays;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/**
 * Measures how far terms are from the term of a fuzzy query, as Lucene's automata do. One thread
 * owns an instance.
 */
public final class EditDistance {
  /** Each character of the query's term takes one bit of a word. */
  private static final int MAX_TERM_LENGTH = Long.SIZE;

  private static final int ASCII_COUNT = 128;

  private final long signature;
  private final int[] target;
  private final int prefixLength;
  private final int maxEdits;
  private final boolean allowsTranspositions;
  private int[] candidate = new int[0];
  private int candidateLength;

  /** The result of {@link #computePositions} for each ASCII character. */
  private final long[] asciiPositions = new long[ASCII_COUNT];

  public EditDistance(FuzzyQuery query) {
    signature = TermSignature.compute(query.getTerm().bytes());
    target = query.getTerm().text().codePoints().toArray();
    prefixLength = Math.min(query.getPrefixLength(), target.length);
    maxEdits = query.getMaxEdits();
    allowsTranspositions = query.getTranspositions();
    for (int character : target) {
      if (character < ASCII_COUNT) {
        asciiPositions[character] = computePositions(character);
      }
    }
  }

  public static boolean isSupported(FuzzyQuery query) {
    return UnicodeUtil.codePointCount(query.getTerm().bytes()) <= MAX_TERM_LENGTH;
  }

  public boolean matchesTerm(BytesRef term) {
    return matchesTerm(term, TermSignature.compute(term));
  }

  public boolean matchesTerm(BytesRef term, long termSignature) {
    return TermSignature.mayBeWithin(signature, termSignature, maxEdits)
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

  /** Returns a bit for each position, after the prefix, at which the target has the character. */
  private long computePositions(int character) {
    long positions = 0;
    for (int i = prefixLength; i < target.length; i++) {
      positions |= (target[i] == character ? 1L : 0) << (i - prefixLength);
    }
    return positions;
  }

  /**
   * Returns the distance after the prefix, by Myers' bit-parallel algorithm with transpositions. A
   * column of the distance table is held as the positions where it rises and falls by one.
   */
  private int measureCandidate() {
    long rises = -1;
    long falls = 0;
    long equalsDiagonal = 0;
    long previousPositions = 0;
    for (int i = prefixLength; i < candidateLength; i++) {
      int character = candidate[i];
      long positions =
          character < ASCII_COUNT ? asciiPositions[character] : computePositions(character);
      long transposed = ((~equalsDiagonal & positions) << 1) & previousPositions;
      equalsDiagonal = (((positions & rises) + rises) ^ rises) | positions | falls | transposed;
      long rowRises = ((falls | ~(equalsDiagonal | rises)) << 1) | 1;
      long rowFalls = (equalsDiagonal & rises) << 1;
      rises = rowFalls | ~(equalsDiagonal | rowRises);
      falls = rowRises & equalsDiagonal;
      previousPositions = allowsTranspositions ? positions : 0;
    }
    int length = target.length - prefixLength;
    long mask = length == Long.SIZE ? -1 : (1L << length) - 1;
    return candidateLength
        - prefixLength
        + Long.bitCount(rises & mask)
        - Long.bitCount(falls & mask);
  }
}
