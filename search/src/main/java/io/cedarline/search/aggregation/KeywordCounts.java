package io.cedarline.search.aggregation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.internal.hppc.IntObjectHashMap;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;

/**
 * An array of counters by resident keyword code for each of a few owners. The collecting thread
 * owns an instance.
 */
final class KeywordCounts {
  private static final int BLOCK_LENGTH = 64;
  private static final int[] ZEROS = new int[BLOCK_LENGTH];

  private final CollectionContext context;
  private final int codeCount;
  private final IntObjectHashMap<int[]> countsByOwner = new IntObjectHashMap<>();

  KeywordCounts(CollectionContext context, int codeCount) {
    this.context = context;
    this.codeCount = codeCount;
  }

  int[] getCounters(int owner) {
    if (!countsByOwner.containsKey(owner)) {
      context.reserveBytes((long) Integer.BYTES * codeCount);
      countsByOwner.put(owner, new int[codeCount]);
    }
    return countsByOwner.get(owner);
  }

  /** Returns the counters of {@code owner} that are not zero, or null if it has no counters. */
  Summary.@Nullable Codes listCounts(int owner) {
    int[] counters = countsByOwner.get(owner);
    return counters == null ? null : compactCounters(owner, counters);
  }

  /** A vectorized comparison skips empty blocks, and the others are read without a branch. */
  private static Summary.Codes compactCounters(int owner, int[] counters) {
    int[] codes = new int[BLOCK_LENGTH];
    int length = 0;
    for (int start = 0; start < counters.length; start += BLOCK_LENGTH) {
      int end = Math.min(counters.length, start + BLOCK_LENGTH);
      int zeroCount = Arrays.mismatch(counters, start, end, ZEROS, 0, end - start);
      codes = ArrayUtil.grow(codes, length + BLOCK_LENGTH);
      for (int code = zeroCount < 0 ? end : start + zeroCount; code < end; code++) {
        codes[length] = code;
        length += (counters[code] | -counters[code]) >>> 31;
      }
    }
    int[] counts = new int[length];
    for (int i = 0; i < length; i++) {
      counts[i] = counters[codes[i]];
    }
    return new Summary.Codes(owner, Arrays.copyOf(codes, length), counts);
  }

  Summary exportSummary() {
    List<Summary> members = new ArrayList<>();
    countsByOwner.forEach(entry -> members.add(compactCounters(entry.key, entry.value)));
    return new Summary.Group(members);
  }

  /** As {@link Summarizer.Merger#mergeSummary}. */
  void mergeSummary(Summary summary, int[] owners, int sign) {
    for (Summary member : ((Summary.Group) summary).members()) {
      Summary.Codes source = (Summary.Codes) member;
      int[] counters = getCounters(owners[source.owner()]);
      for (int i = 0; i < source.codes().length; i++) {
        counters[source.codes()[i]] += sign * source.counts()[i];
      }
    }
  }
}
