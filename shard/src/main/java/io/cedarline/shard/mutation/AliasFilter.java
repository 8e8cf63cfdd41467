package io.cedarline.shard.mutation;

import io.cedarline.common.id.RoutingHash;
import java.util.List;

/** A Bloom filter of alias names. Stored outcomes depend on its hash functions. */
public record AliasFilter(int bits) {
  public static final AliasFilter EMPTY = new AliasFilter(0);

  static final int BIT_COUNT = 24;

  private static final int HASH_COUNT = 3;

  /**
   * Contains none of {@code excluded}, and omits each of {@code included} that would change that.
   */
  public static AliasFilter of(List<String> included, List<String> excluded) {
    AliasFilter filter = EMPTY;
    for (String alias : included) {
      AliasFilter extended = filter.withAlias(alias);
      if (excluded.stream().map(EMPTY::withAlias).noneMatch(extended::containsAll)) {
        filter = extended;
      }
    }
    return filter;
  }

  AliasFilter withAlias(String alias) {
    long hash = RoutingHash.compute(alias);
    int extendedBits = bits;
    for (int i = 0; i < HASH_COUNT; i++) {
      extendedBits |= 1 << (int) (hash % BIT_COUNT);
      hash /= BIT_COUNT;
    }
    return new AliasFilter(extendedBits);
  }

  boolean containsAll(AliasFilter other) {
    return (bits & other.bits) == other.bits;
  }
}
