package io.cedarline.search.resident;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A term's documents, grouped by what bounds their score: the term's frequency, the field's length,
 * and the highest frequency of any term in the field. The last bounds the other terms of a query,
 * and in a short field it is usually one, so that the bound is the score itself.
 */
public final class FrequencyTiers extends Tiers {
  private static final int MAX_EXACT_NORM = 10;
  private static final int NORM_CLASS_COUNT = 20;
  private static final int NORMS_PER_CLASS = 6;

  /** Frequency 1 with a field maximum of 1, 2 or more; then frequencies 2, 3, and more. */
  private static final int FREQUENCY_CLASS_COUNT = 6;

  private static final int LIMITS_PER_TIER = 4;

  /** For each tier: the term's highest frequency, the field's highest, and the range of norms. */
  private final int[] limits;

  private FrequencyTiers(int[] source, byte[] tierIndexes, int tierCount, int[] limits) {
    super(source, tierIndexes, tierCount);
    this.limits = limits;
  }

  static FrequencyTiers build(Postings postings, TextColumn column) {
    int[] documents = postings.toArray();
    int[] frequencies = new int[documents.length];
    postings.readFrequencies(
        documents, IntStream.range(0, documents.length).toArray(), documents.length, frequencies);
    TextColumn rows = column.selectRows(documents);
    byte[] tierIndexes = new byte[documents.length];
    int[] tiersByClass = new int[NORM_CLASS_COUNT * FREQUENCY_CLASS_COUNT];
    Arrays.fill(tiersByClass, -1);
    int[] limits = new int[LIMITS_PER_TIER * tiersByClass.length];
    int tierCount = 0;
    for (int i = 0; i < documents.length; i++) {
      int frequency = frequencies[i];
      int fieldFrequency = rows.getMaxFrequency(i);
      int norm = rows.getNorm(i);
      int documentClass = classify(frequency, fieldFrequency, norm);
      if (tiersByClass[documentClass] < 0) {
        limits[LIMITS_PER_TIER * tierCount + 2] = norm;
        tiersByClass[documentClass] = tierCount++;
      }
      tierIndexes[i] = (byte) tiersByClass[documentClass];
      int offset = LIMITS_PER_TIER * tierIndexes[i];
      limits[offset] = Math.max(limits[offset], frequency);
      limits[offset + 1] = Math.max(limits[offset + 1], fieldFrequency);
      limits[offset + 2] = Math.min(limits[offset + 2], norm);
      limits[offset + 3] = Math.max(limits[offset + 3], norm);
    }
    return new FrequencyTiers(
        documents, tierIndexes, tierCount, Arrays.copyOf(limits, LIMITS_PER_TIER * tierCount));
  }

  private static int classify(int frequency, int fieldFrequency, int norm) {
    int normClass =
        norm <= MAX_EXACT_NORM
            ? norm
            : Math.min(
                MAX_EXACT_NORM + 1 + (norm - MAX_EXACT_NORM) / NORMS_PER_CLASS,
                NORM_CLASS_COUNT - 1);
    int frequencyClass =
        frequency == 1 ? Math.min(fieldFrequency, 3) - 1 : Math.min(frequency, 4) + 1;
    return normClass * FREQUENCY_CLASS_COUNT + frequencyClass;
  }

  /** Returns a number that identifies the tier with the same limits in every segment. */
  public int getTierClass(int tier) {
    return classify(getMaxTermFrequency(tier), getMaxFieldFrequency(tier), getMinNorm(tier));
  }

  /** Returns the ascending documents of {@code tierClass}, which may be none. */
  int[] copyDocuments(int tierClass) {
    for (int tier = 0; tier < getTierCount(); tier++) {
      if (getTierClass(tier) == tierClass) {
        return Arrays.copyOfRange(getDocuments(), getOffset(tier), getOffset(tier + 1));
      }
    }
    return new int[0];
  }

  public int getMaxTermFrequency(int tier) {
    return limits[LIMITS_PER_TIER * tier];
  }

  /** Returns a bound on the frequency of any term of the field in the tier's documents. */
  public int getMaxFieldFrequency(int tier) {
    return limits[LIMITS_PER_TIER * tier + 1];
  }

  public int getMaxNorm(int tier) {
    return limits[LIMITS_PER_TIER * tier + 3];
  }

  public int getMinNorm(int tier) {
    return limits[LIMITS_PER_TIER * tier + 2];
  }
}
