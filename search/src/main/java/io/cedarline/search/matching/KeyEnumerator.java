package io.cedarline.search.matching;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Lists the subsets of each document's hashes that may be keys of a segment. It extends only
 * prefixes that pass the segment's filter. One thread owns an instance.
 */
final class KeyEnumerator {
  /** Reading a term in order costs about as much as this many probes of the filter. */
  private static final int PROBES_PER_TERM = 16;

  private static final int PROBES_PER_SEEK = 256;
  private static final int MAX_KEY_COUNT = 1 << 16;

  private final KeyFilter filter;
  private final SortedSet<BytesRef> keys = new TreeSet<>();
  private final int[] path = new int[QueryKeys.MAX_HASH_COUNT];
  private int[] hashes = new int[0];
  private int hashCount;
  private long remainingProbeCount;

  KeyEnumerator(KeyFilter filter, long termCount) {
    this.filter = filter;
    remainingProbeCount = termCount * PROBES_PER_TERM;
  }

  /**
   * Returns ascending prefixes that cover the terms of all candidates. If reading every term is
   * cheaper, as in a small segment, that is the empty prefix.
   */
  Collection<BytesRef> listTermPrefixes(int[][] hashesBySlot) {
    for (int[] documentHashes : hashesBySlot) {
      hashes = ArrayUtil.growNoCopy(hashes, documentHashes.length);
      hashCount = 0;
      for (int hash : documentHashes) {
        hashes[hashCount] = hash;
        hashCount += filter.mayHaveHash(hash) ? 1 : 0;
      }
      remainingProbeCount -= documentHashes.length;
      if (!addKeys(KeyFilter.ROOT, 0, 0)) {
        return List.of(new BytesRef());
      }
    }
    return keys;
  }

  /** Returns false once the enumeration costs too much. */
  private boolean addKeys(long prefix, int depth, int start) {
    if (filter.mayHaveKey(prefix)
        && keys.add(QueryKeys.encodeTerm(Arrays.copyOf(path, depth), BytesRef.EMPTY_BYTES))) {
      remainingProbeCount -= PROBES_PER_SEEK;
    }
    remainingProbeCount -= hashCount - start + 1;
    for (int i = start; i < hashCount && depth < path.length; i++) {
      long extended = KeyFilter.extendPrefix(prefix, hashes[i]);
      path[depth] = hashes[i];
      if (filter.mayHavePrefix(extended) && !addKeys(extended, depth + 1, i + 1)) {
        return false;
      }
    }
    return remainingProbeCount >= 0 && keys.size() <= MAX_KEY_COUNT;
  }
}
