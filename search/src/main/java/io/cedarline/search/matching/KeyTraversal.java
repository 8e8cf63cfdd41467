package io.cedarline.search.matching;

import io.cedarline.common.runtime.Cancellation;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the terms of one segment whose {@linkplain QueryKeys key} is a subset of the hashes
 * of some document, and seeks past the other branches of the trie. One thread owns an instance.
 */
final class KeyTraversal {
  /** A seek costs about as much as reading this many terms in order. */
  private static final int REJECTIONS_PER_SEEK = 6;

  /** What a term counts towards a check for cancellation. */
  private static final int WORK_PER_TERM = 64;

  private static final VarHandle BIG_ENDIAN_INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private final DocumentBatch batch;
  private final TermsEnum terms;
  private final int[] hashes = new int[QueryKeys.MAX_HASH_COUNT];

  /** Element i, up to {@code depth}, has the slots with all of the first i {@code hashes}. */
  private final FixedBitSet[] slotsByDepth = new FixedBitSet[QueryKeys.MAX_HASH_COUNT + 1];

  private final BytesRef seekTarget = new BytesRef(QueryKeys.MAX_HASH_COUNT * Integer.BYTES);
  private int depth;

  KeyTraversal(DocumentBatch batch, TermsEnum terms) {
    this.batch = batch;
    this.terms = terms;
    Arrays.setAll(slotsByDepth, _ -> batch.createAllSlots());
  }

  /** Returns the bytes after the key of the next such term, or null at the end. */
  @Nullable BytesRef findNextCandidate() throws IOException {
    int rejectionCount = 0;
    BytesRef term = terms.next();
    while (term != null && !matchKey(term)) {
      term = ++rejectionCount % REJECTIONS_PER_SEEK == 0 ? seekNextBranch() : terms.next();
    }
    Cancellation.countWork(WORK_PER_TERM);
    int keyLength = depth * Integer.BYTES + 1;
    return term == null
        ? null
        : new BytesRef(term.bytes, term.offset + keyLength, term.length - keyLength);
  }

  /** Returns the slots that have the key of the current candidate. */
  FixedBitSet getSlots() {
    return slotsByDepth[depth];
  }

  /** If it returns false, {@code hashes[depth]} is the hash that leaves no slot. */
  private boolean matchKey(BytesRef term) {
    int index = 0;
    for (int offset = term.offset; term.bytes[offset] != 0; offset += Integer.BYTES, index++) {
      int hash = (int) BIG_ENDIAN_INT.get(term.bytes, offset);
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

  private @Nullable BytesRef seekNextBranch() throws IOException {
    Cancellation.countWork(WORK_PER_TERM);
    for (; depth >= 0; depth--) {
      int nextHash = batch.findNextHash(slotsByDepth[depth], hashes[depth]);
      if (nextHash != 0) {
        hashes[depth] = nextHash;
        for (int i = 0; i <= depth; i++) {
          BIG_ENDIAN_INT.set(seekTarget.bytes, i * Integer.BYTES, hashes[i]);
        }
        seekTarget.length = (depth + 1) * Integer.BYTES;
        return terms.seekCeil(seekTarget) == TermsEnum.SeekStatus.END ? null : terms.term();
      }
    }
    return null;
  }
}
