package io.cedarline.search.matching;

import io.cedarline.common.runtime.Cancellation;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the terms of one segment whose {@linkplain QueryKeys key} is a subset of the hashes
 * of some document. One thread owns an instance.
 */
final class KeyTraversal {
  /** What a term counts towards a check for cancellation. */
  private static final int WORK_PER_TERM = 64;

  private final DocumentBatch batch;
  private final TermsEnum terms;
  private final int[] hashes = new int[QueryKeys.MAX_HASH_COUNT];

  /** Element i, up to {@code depth}, has the slots with all of the first i {@code hashes}. */
  private final FixedBitSet[] slotsByDepth = new FixedBitSet[QueryKeys.MAX_HASH_COUNT + 1];

  private final Iterator<BytesRef> prefixes;
  private @Nullable BytesRef prefix;
  private int depth;

  KeyTraversal(DocumentBatch batch, TermsEnum terms, KeyEnumerator enumerator) {
    this.batch = batch;
    this.terms = terms;
    prefixes = enumerator.listTermPrefixes(batch.getHashesBySlot()).iterator();
    Arrays.setAll(slotsByDepth, _ -> batch.createAllSlots());
  }

  /** Returns the bytes after the key of the next such term, or null at the end. */
  @Nullable BytesRef findNextCandidate() throws IOException {
    for (BytesRef term = readNextTerm(); term != null; term = readNextTerm()) {
      Cancellation.countWork(WORK_PER_TERM);
      if (matchKey(term)) {
        int keyLength = depth * Integer.BYTES + 1;
        return new BytesRef(term.bytes, term.offset + keyLength, term.length - keyLength);
      }
    }
    return null;
  }

  private @Nullable BytesRef readNextTerm() throws IOException {
    BytesRef term = prefix == null ? null : terms.next();
    while (term == null || !StringHelper.startsWith(term, prefix)) {
      if (!prefixes.hasNext()) {
        return null;
      }
      prefix = prefixes.next();
      if (terms.seekCeil(prefix) == TermsEnum.SeekStatus.END) {
        return null;
      }
      term = terms.term();
    }
    return term;
  }

  /** Returns the slots that have the key of the current candidate. */
  FixedBitSet getSlots() {
    return slotsByDepth[depth];
  }

  /** Reuses the slots of the hashes that {@code term} shares with the previous term. */
  private boolean matchKey(BytesRef term) {
    int index = 0;
    for (; QueryKeys.hasHash(term, index); index++) {
      int hash = QueryKeys.readHash(term, index);
      if (index < depth && hashes[index] == hash) {
        continue;
      }
      depth = index;
      hashes[index] = hash;
      FixedBitSet slots = batch.findSlotsWithHash(hash);
      if (slots == null || !intersectSlots(slots.getBits())) {
        return false;
      }
    }
    depth = index;
    return true;
  }

  private boolean intersectSlots(long[] words) {
    long[] parent = slotsByDepth[depth].getBits();
    long[] child = slotsByDepth[depth + 1].getBits();
    long union = 0;
    for (int i = 0; i < child.length; i++) {
      child[i] = parent[i] & words[i];
      union |= child[i];
    }
    return union != 0;
  }
}
