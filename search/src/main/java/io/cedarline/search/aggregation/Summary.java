package io.cedarline.search.aggregation;

import java.util.List;

/** A copy of all that an aggregator has collected, for every owner. Immutable. */
sealed interface Summary {
  int OVERHEAD_BYTES = 96;

  long getSizeBytes();

  /** The summaries of sibling aggregators. */
  record Group(List<Summary> members) implements Summary {
    @Override
    public long getSizeBytes() {
      return OVERHEAD_BYTES + members.stream().mapToLong(Summary::getSizeBytes).sum();
    }
  }

  /** The buckets of a {@link BucketTable}. Their indices are the owners in {@code children}. */
  record Counts(int[] owners, long[] codes, int[] counts, Summary children) implements Summary {
    @Override
    public long getSizeBytes() {
      return OVERHEAD_BYTES
          + (2L * Integer.BYTES + Long.BYTES) * codes.length
          + children.getSizeBytes();
    }
  }

  /** The counters of {@link KeywordCounts} that are not zero, for one owner. */
  record Codes(int owner, int[] codes, int[] counts) implements Summary {
    @Override
    public long getSizeBytes() {
      return OVERHEAD_BYTES + 2L * Integer.BYTES * codes.length;
    }
  }

  /** The cells of a {@link StatisticsTable}. */
  record Numbers(double[] cells) implements Summary {
    @Override
    public long getSizeBytes() {
      return OVERHEAD_BYTES + (long) Double.BYTES * cells.length;
    }
  }
}
