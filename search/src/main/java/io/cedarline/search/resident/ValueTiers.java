package io.cedarline.search.resident;

import java.util.Arrays;

/**
 * The first documents of a set in a {@link ValueOrder}, in tiers of growing size. The rest of the
 * set has no tier: a search that gets that far scans the set.
 */
public final class ValueTiers extends Tiers {
  private static final int FIRST_TIER_SIZE = 8;
  private static final int GROWTH_FACTOR = 3;

  /** Beyond this many scattered documents, a sequential scan of the set is faster. */
  private static final int MAX_TIERED_COUNT = 1 << 15;

  private static final int MIN_SET_TO_TIERED_RATIO = 6;
  private static final int MAX_TIER_COUNT = 12;
  private static final int MAX_SAMPLE_SIZE = 1 << 14;

  /** The lowest key of each tier, and then that of the rest. */
  private final long[] minKeys;

  private ValueTiers(int[] source, byte[] tierIndexes, long[] minKeys) {
    super(source, tierIndexes, minKeys.length - 1);
    this.minKeys = minKeys;
  }

  static ValueTiers build(DocumentSet set, NumericColumn column, ValueOrder order) {
    int[] documents = set.toArray();
    long[] keys = new long[documents.length];
    order.readKeys(column, documents, documents.length, keys);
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
    return new ValueTiers(tiered, tierIndexes, minKeys);
  }

  private static long estimateRestKey(long[] keys) {
    long[] sample = new long[Math.min(keys.length, MAX_SAMPLE_SIZE)];
    Arrays.setAll(sample, i -> keys[(int) ((long) i * keys.length / sample.length)]);
    Arrays.sort(sample);
    int tieredCount = Math.min(keys.length / MIN_SET_TO_TIERED_RATIO, MAX_TIERED_COUNT);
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
}
