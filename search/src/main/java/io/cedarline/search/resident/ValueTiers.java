package io.cedarline.search.resident;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * Documents of a set, in tiers that ascend in a {@link DocumentOrder}. Leading tiers grow in size,
 * and hold only the first documents: a search that gets past them scans the set. Complete tiers
 * have equal sizes, and hold all documents, for searches that start in the middle.
 */
public final class ValueTiers extends Tiers {
  private static final int FIRST_TIER_SIZE = 8;
  private static final int GROWTH_FACTOR = 3;

  /** Beyond this many scattered documents, a sequential scan of the set is faster. */
  private static final int MAX_TIERED_COUNT = 1 << 15;

  private static final int MIN_SET_TO_TIERED_RATIO = 6;
  private static final int MAX_TIER_COUNT = 12;
  private static final int MAX_SAMPLE_SIZE = 1 << 14;
  private static final int MIN_COMPLETE_TIER_SIZE = 32;
  private static final int MAX_COMPLETE_TIER_COUNT = 2048;

  /** The lowest key of each tier, and then that of the rest. */
  private final long[] minKeys;

  private ValueTiers(int[] source, IntUnaryOperator tierByIndex, long[] minKeys) {
    super(source, tierByIndex, minKeys.length - 1);
    this.minKeys = minKeys;
  }

  /** Overwrites {@code keys}, which belong to the ascending {@code documents}. */
  static ValueTiers buildComplete(int[] documents, long[] keys) {
    long[] sample = sortSample(keys);
    int maxTierCount = Math.min(keys.length / MIN_COMPLETE_TIER_SIZE, MAX_COMPLETE_TIER_COUNT);
    long[] minKeys = new long[maxTierCount + 1];
    minKeys[0] = Arrays.stream(keys).min().orElseThrow();
    int tierCount = 1;
    for (int i = 1; i < maxTierCount; i++) {
      minKeys[tierCount] = sample[i * sample.length / maxTierCount];
      tierCount += minKeys[tierCount] > minKeys[tierCount - 1] ? 1 : 0;
    }
    minKeys[tierCount] = Long.MAX_VALUE;
    for (int i = 0; i < keys.length; i++) {
      int position = Arrays.binarySearch(minKeys, 0, tierCount, keys[i]);
      keys[i] = position >= 0 ? position : -position - 2;
    }
    return new ValueTiers(
        documents, index -> (int) keys[index], Arrays.copyOf(minKeys, tierCount + 1));
  }

  /** Overwrites {@code keys}, which belong to the ascending {@code documents}. */
  static ValueTiers buildLeading(int[] documents, long[] keys) {
    long restKey = estimateRestKey(keys);
    int[] tiered = new int[(int) Arrays.stream(keys).filter(key -> key < restKey).count()];
    int count = 0;
    for (int i = 0; count < tiered.length; i++) {
      if (keys[i] < restKey) {
        keys[count] = keys[i];
        tiered[count++] = documents[i];
      }
    }
    long[] minKeys = chooseMinKeys(Arrays.copyOf(keys, count), restKey);
    byte[] tierIndexes = new byte[count];
    for (int i = 0; i < count; i++) {
      int tier = minKeys.length - 2;
      while (keys[i] < minKeys[tier]) {
        tier--;
      }
      tierIndexes[i] = (byte) tier;
    }
    return new ValueTiers(tiered, index -> tierIndexes[index], minKeys);
  }

  private static long[] sortSample(long[] keys) {
    long[] sample = new long[Math.min(keys.length, MAX_SAMPLE_SIZE)];
    Arrays.setAll(sample, i -> keys[(int) ((long) i * keys.length / sample.length)]);
    Arrays.sort(sample);
    return sample;
  }

  /** Returns roughly how many of a set's documents its leading tiers hold. */
  static int countLeadingDocuments(int documentCount) {
    return Math.min(documentCount / MIN_SET_TO_TIERED_RATIO, MAX_TIERED_COUNT);
  }

  private static long estimateRestKey(long[] keys) {
    long[] sample = sortSample(keys);
    int tieredCount = countLeadingDocuments(keys.length);
    return sample[(int) ((long) tieredCount * sample.length / keys.length)];
  }

  /** Equal keys share a tier. */
  private static long[] chooseMinKeys(long[] tieredKeys, long restKey) {
    Arrays.sort(tieredKeys);
    long[] minKeys = new long[MAX_TIER_COUNT + 1];
    int tierCount = 0;
    int start = 0;
    while (start < tieredKeys.length && tierCount < MAX_TIER_COUNT) {
      minKeys[tierCount++] = tieredKeys[start];
      start = Math.max(FIRST_TIER_SIZE, start * GROWTH_FACTOR);
      while (start < tieredKeys.length && tieredKeys[start] == tieredKeys[start - 1]) {
        start++;
      }
    }
    minKeys[tierCount] = restKey;
    return Arrays.copyOf(minKeys, tierCount + 1);
  }

  /** Returns the lowest key in {@code tier}; the tier count stands for the rest of the set. */
  public long getMinKey(int tier) {
    return minKeys[tier];
  }

  /** Returns the first tier that can hold a key of at least {@code key}, or the tier count. */
  public int findTier(long key) {
    if (key <= minKeys[0]) {
      return 0;
    }
    // The last tier and the empty rest of complete tiers may both start at the highest long.
    int position = Arrays.binarySearch(minKeys, Math.min(key, Long.MAX_VALUE - 1));
    return position >= 0 ? position : -position - 2;
  }
}
