package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentSet;
import io.cedarline.search.resident.NotResidentException;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.Segment;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges some sets in a segment, once one search's probing of each of them there has cost as much
 * as the merge. The searching thread owns an instance.
 */
final class LazyUnion {
  /** Starting to probe or to merge a set in one segment costs as much as this many documents. */
  private static final int FIXED_COST = 16;

  /** Merging one document costs as much as this many probes. */
  private static final int MERGE_COST = 2;

  /** The sum of the sizes of the sets. */
  final long documentCount;

  private final List<SetFilter> sets;
  private final ResidentView view;

  /** By segment index, as is {@code unions}. */
  private final long[] probeCounts;

  private final @Nullable DocumentSet[] unions;

  LazyUnion(List<SetFilter> sets, ResidentView view) {
    this.sets = sets;
    this.view = view;
    documentCount = AndFilter.countDocuments(sets);
    probeCounts = new long[view.getSegments().size()];
    unions = new DocumentSet[probeCounts.length];
  }

  /** Returns null if {@code batch} should still probe each set. */
  @Nullable DocumentSet findUnion(Batch batch) {
    int index = batch.segment.index();
    if (unions[index] == null) {
      probeCounts[index] += (long) (FIXED_COST + batch.count) * sets.size();
      if (probeCounts[index] > estimateMergeCost(batch.segment)) {
        probeCounts[index] = Long.MIN_VALUE;
        unions[index] = tryMergeSets(batch.segment);
      }
    }
    return unions[index];
  }

  private long estimateMergeCost(Segment segment) {
    long cost = 0;
    for (SetFilter set : sets) {
      cost +=
          FIXED_COST
              + Math.min(set.getCount(segment), segment.maxDoc() / Scanner.MIN_WINDOW_DENSITY);
    }
    return MERGE_COST * cost;
  }

  /** Returns null if the union is empty, or does not fit in memory. */
  private @Nullable DocumentSet tryMergeSets(Segment segment) {
    var operands = sets.stream().map(SetFilter::getSets).toList();
    try {
      return view.reserveValue(DocumentSet.mergeSets(segment, operands));
    } catch (NotResidentException _) {
      return null;
    }
  }
}
