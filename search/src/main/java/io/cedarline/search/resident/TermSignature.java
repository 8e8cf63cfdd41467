package io.cedarline.search.resident;

import org.apache.lucene.util.BytesRef;

/**
 * Summarises a UTF-8 term in 64 bits, from which a lower bound on an edit distance follows. Each
 * character sets one bit, in the upper half if the same bit of the lower half is set already. An
 * edit therefore sets at most one bit and clears at most one.
 */
public final class TermSignature {
  private static final int HALF_BITS = 32;

  private TermSignature() {}

  public static long compute(BytesRef term) {
    long signature = 0;
    int hash = 0;
    int end = term.offset + term.length;
    for (int i = term.offset; i < end; i++) {
      hash = 13 * hash + term.bytes[i];
      boolean continues = i + 1 < end && (term.bytes[i + 1] & 0xC0) == 0x80;
      if (!continues) {
        long bit = 1L << (hash & (HALF_BITS - 1));
        signature |= (signature & bit) == 0 ? bit : bit << HALF_BITS;
        hash = 0;
      }
    }
    return signature;
  }

  public static boolean mayBeWithin(long first, long second, int maxEdits) {
    return Math.max(Long.bitCount(first & ~second), Long.bitCount(second & ~first)) <= maxEdits;
  }
}
