package io.cedarline.cli.bench;

/**
 * The size of a scenario.
 *
 * @param editRate edits a second in open-loop phases; 0 takes a share of the saturation rate
 * @param searchRate the same for searches
 */
record Sizes(
    int nodeCount,
    int shardCount,
    int listingCount,
    double editRate,
    double searchRate,
    int bulkSize) {
  private static final int COPY_COUNT = 3;

  Sizes {
    if (nodeCount < 1 || shardCount < 1 || bulkSize < 1) {
      throw new IllegalArgumentException(
          "--nodes (%d), --shards (%d) and --bulk-size (%d) must be at least 1"
              .formatted(nodeCount, shardCount, bulkSize));
    }
    if (editRate < 0 || searchRate < 0) {
      throw new IllegalArgumentException(
          "--edit-rate (%s) and --search-rate (%s) must not be negative"
              .formatted(editRate, searchRate));
    }
  }

  Sizes scale(double fraction) {
    if (!(fraction > 0 && fraction <= 1)) {
      throw new IllegalArgumentException(
          "--fraction is " + fraction + ", not above 0 and at most 1");
    }
    return new Sizes(
        Math.max(COPY_COUNT, (int) Math.round(nodeCount * fraction)),
        Math.max(1, (int) Math.round(shardCount * fraction)),
        (int) Math.round(listingCount * fraction),
        editRate * fraction,
        searchRate * fraction,
        bulkSize);
  }

  Sizes withShardCount(int newShardCount) {
    return new Sizes(nodeCount, newShardCount, listingCount, editRate, searchRate, bulkSize);
  }

  int getCopyCount() {
    return Math.min(COPY_COUNT, nodeCount);
  }

  /** Returns how many nodes hold one copy of every shard between them, which a search must ask. */
  int getFanOutNodeCount() {
    return Math.min(shardCount, nodeCount / getCopyCount());
  }
}
