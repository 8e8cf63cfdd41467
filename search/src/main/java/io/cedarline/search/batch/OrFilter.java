package io.cedarline.search.batch;

import io.cedarline.search.resident.DocumentSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches the documents that match at least {@code minimumCount}, one or more, of its filters.
 *
 * @param lazyUnion an equivalent that is faster for many candidates, if there is one
 */
record OrFilter(List<Filter> filters, int minimumCount, @Nullable LazyUnion lazyUnion)
    implements Filter {
  OrFilter(List<Filter> filters, int minimumCount) {
    this(filters, minimumCount, null);
  }

  /**
   * Returns the union of {@code alternatives}, with nested unions flattened. It leaves out each
   * conjunction that requires another alternative, as a phrase requires its terms.
   */
  static OrFilter createFlatUnion(List<Filter> alternatives) {
    Set<Filter> flattened = new LinkedHashSet<>();
    for (Filter alternative : alternatives) {
      if (alternative instanceof OrFilter nested && nested.minimumCount == 1) {
        flattened.addAll(nested.filters);
      } else {
        flattened.add(alternative);
      }
    }
    List<Filter> filters = new ArrayList<>(flattened);
    filters.removeIf(
        filter ->
            filter instanceof AndFilter conjunction
                && !Collections.disjoint(flattened, conjunction.getRequired()));
    return new OrFilter(filters, 1);
  }

  @Override
  public long estimateCount() {
    if (lazyUnion != null) {
      return lazyUnion.documentCount;
    }
    long count = 0;
    for (Filter filter : filters) {
      count += Math.min(filter.estimateCount(), Integer.MAX_VALUE);
    }
    return count / minimumCount;
  }

  /** A match of m filters matches one that is not among the m - 1 with the most matches. */
  @Override
  public List<SetFilter> findCover() {
    List<Filter> smallestFirst = new ArrayList<>(filters);
    if (minimumCount > 1) {
      smallestFirst.sort(Comparator.comparingLong(Filter::estimateCount));
    }
    Set<SetFilter> union = new LinkedHashSet<>();
    for (int i = 0; i <= filters.size() - minimumCount; i++) {
      List<SetFilter> cover = smallestFirst.get(i).findCover();
      if (cover.isEmpty()) {
        return cover;
      }
      union.addAll(cover);
    }
    return List.copyOf(union);
  }

  @Override
  public boolean isUnionOfSets() {
    return minimumCount == 1 && filters.stream().allMatch(Filter::isUnionOfSets);
  }

  @Override
  public void addMatches(Window window) {
    for (Filter filter : filters) {
      filter.addMatches(window);
    }
  }

  @Override
  public int selectSlots(Batch batch, int[] slots) {
    if (minimumCount == 1 && batch.source != null && filters.contains(batch.source)) {
      return batch.selectAll(slots);
    }
    DocumentSet union = lazyUnion == null ? null : lazyUnion.findUnion(batch);
    if (union != null) {
      return SetFilter.selectMembers(union, batch, slots);
    }
    int[] matchCounts = batch.scratch.acquireInts();
    Arrays.fill(matchCounts, 0, batch.count, 0);
    for (Filter filter : filters) {
      int slotCount = filter.selectSlots(batch, slots);
      for (int i = 0; i < slotCount; i++) {
        matchCounts[slots[i]]++;
      }
    }
    int slotCount = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      slots[slotCount] = slot;
      slotCount += (minimumCount - 1 - matchCounts[slot]) >>> 31;
    }
    batch.scratch.release(matchCounts);
    return slotCount;
  }
}
