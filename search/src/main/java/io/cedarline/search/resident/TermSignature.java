package io.cedarline.search.resident;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.Transition;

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

  static boolean mayBeWithin(long first, long second, int maxEdits) {
    return differsByAtMost(first, second, maxEdits, maxEdits);
  }

  /** Limits the bits of {@code signature} that {@code candidate} lacks, and the reverse. */
  static boolean differsByAtMost(long signature, long candidate, int maxMissing, int maxExtra) {
    // One branch, which is rarely taken, is faster than two.
    return ((maxMissing - Long.bitCount(signature & ~candidate))
            | (maxExtra - Long.bitCount(candidate & ~signature)))
        >= 0;
  }

  /** Returns bits that are set for every term that {@code automaton}, over code points, accepts. */
  public static long computeRequiredBits(Automaton automaton) {
    long[] bitsByState = new long[automaton.getNumStates()];
    Arrays.fill(bitsByState, 1, bitsByState.length, -1);
    Deque<Integer> changedStates = new ArrayDeque<>(List.of(0));
    Transition transition = new Transition();
    long requiredBits = -1;
    while (!changedStates.isEmpty()) {
      int state = changedStates.remove();
      requiredBits &= automaton.isAccept(state) ? bitsByState[state] : -1;
      for (int i = automaton.initTransition(state, transition); i > 0; i--) {
        automaton.getNextTransition(transition);
        long bits = bitsByState[state];
        if (transition.min == transition.max) {
          bits |= compute(new BytesRef(Character.toString(transition.min)));
        }
        if ((bitsByState[transition.dest] & ~bits) != 0) {
          bitsByState[transition.dest] &= bits;
          changedStates.add(transition.dest);
        }
      }
    }
    return requiredBits;
  }
}
