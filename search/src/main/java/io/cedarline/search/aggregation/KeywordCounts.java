package io.cedarline.search.aggregation;

import io.cedarline.search.resident.KeywordColumn;
import io.cedarline.search.resident.TermDictionary;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/** Counts documents by dictionary code, for one owner. The collecting thread owns an instance. */
final class KeywordCounts {
  private static final int[] NO_COUNTS = new int[0];

  private final CollectionContext context;

  /** There is one dictionary, except while segments change over to a new one. */
  private final Map<TermDictionary, int[]> countsByDictionary = new LinkedHashMap<>();

  private long omittedSum;

  KeywordCounts(CollectionContext context) {
    this.context = context;
  }

  void addAll(KeywordColumn column, int[] documents, int count) {
    column.countCodes(documents, count, getCounts(column.getDictionary()));
  }

  private int[] getCounts(TermDictionary dictionary) {
    int[] counts = countsByDictionary.getOrDefault(dictionary, NO_COUNTS);
    int size = dictionary.getSize();
    if (counts.length < size) {
      context.reserveBytes((long) Integer.BYTES * (size - counts.length));
      counts = Arrays.copyOf(counts, size);
      countsByDictionary.put(dictionary, counts);
    }
    return counts;
  }

  /**
   * Passes terms and their counts to {@code consumer}, and forgets them. It may leave out terms
   * that {@code topCount} others exceed, and returns the sum of all counts that it has left out.
   */
  long drainTo(long topCount, ObjIntConsumer<BytesRef> consumer) {
    for (Map.Entry<TermDictionary, int[]> entry : countsByDictionary.entrySet()) {
      int[] counts = entry.getValue();
      int[] codes = listCountedCodes(counts);
      int minCount = countsByDictionary.size() == 1 ? findMinCount(counts, codes, topCount) : 1;
      int codeCount = 0;
      for (int code : codes) {
        if (counts[code] >= minCount) {
          codes[codeCount++] = code;
        } else {
          omittedSum += counts[code];
        }
      }
      List<BytesRef> terms = entry.getKey().getTerms(codes, codeCount);
      for (int i = 0; i < codeCount; i++) {
        consumer.accept(terms.get(i), counts[codes[i]]);
      }
    }
    countsByDictionary.clear();
    return omittedSum;
  }

  private static int[] listCountedCodes(int[] counts) {
    int[] codes = new int[64];
    int codeCount = 0;
    for (int code = 0; code < counts.length; code++) {
      if (counts[code] > 0) {
        codes = ArrayUtil.grow(codes, codeCount + 1);
        codes[codeCount++] = code;
      }
    }
    return Arrays.copyOf(codes, codeCount);
  }

  private static int findMinCount(int[] counts, int[] codes, long topCount) {
    if (codes.length <= topCount) {
      return 1;
    }
    int[] sorted = new int[codes.length];
    Arrays.setAll(sorted, i -> counts[codes[i]]);
    Arrays.sort(sorted);
    return sorted[sorted.length - (int) topCount];
  }
}
