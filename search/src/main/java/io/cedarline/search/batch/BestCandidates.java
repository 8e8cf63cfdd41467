package io.cedarline.search.batch;

import io.cedarline.search.resident.Segment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.internal.hppc.LongHashSet;
import org.apache.lucene.search.FieldDoc;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the best documents, or the best document of each of the best groups. New candidates are
 * appended to a sorted list, which is sorted and truncated again from time to time. A document may
 * be offered more than once.
 */
final class BestCandidates {
  /** A list is sorted between runs once it has grown by the capacity divided by this. */
  private static final int GROWTH_DIVISOR = 16;

  private static final int MIN_PRESORTED_COUNT = 48;

  /** A list up to this capacity is kept sorted by insertion. */
  private static final int MAX_INSERTION_CAPACITY = 32;

  private final CandidateOrder order;
  private final int capacity;
  private final FirstKeyBound minKeys;
  private final FirstKeyBound maxKeys;
  private final @Nullable Candidate after;
  private final @Nullable GroupReader groups;
  private final List<Candidate> candidates = new ArrayList<>();
  private final LongHashSet heldAddresses = new LongHashSet();
  private final Map<@Nullable Object, Candidate> bestByGroup = new HashMap<>();

  /**
   * For each segment, the best document known to sort after {@link #bottom}, and the worst known
   * not to sort after {@link #after}. Against these, the segment's documents need no term read.
   */
  private final @Nullable Candidate[] upperBounds;

  private final @Nullable Candidate[] lowerBounds;

  /** The last of a full list at the last sort. No worse document can be among the best. */
  private @Nullable Candidate bottom;

  private int unsortedCount;

  BestCandidates(
      CandidateOrder order, int capacity, @Nullable FieldDoc after, @Nullable GroupReader groups) {
    this.order = order;
    this.capacity = capacity;
    this.after = after == null ? null : order.createPosition(after);
    this.groups = groups;
    minKeys = new FirstKeyBound(order, Long.MIN_VALUE);
    maxKeys = new FirstKeyBound(order, Long.MAX_VALUE);
    upperBounds = new Candidate[order.getSegmentCount()];
    lowerBounds = new Candidate[order.getSegmentCount()];
  }

  List<SortKeys.Key> getKeys() {
    return order.getKeys();
  }

  @Nullable Candidate findBottom() {
    return bottom;
  }

  /**
   * No document of {@code segment} with a lower first key is after the position to search after.
   */
  long getMinKey(Segment segment) {
    return minKeys.getKey(after, segment);
  }

  /** No document of {@code segment} with a higher first key can be among the best. */
  long getMaxKey(Segment segment) {
    return maxKeys.getKey(bottom, segment);
  }

  /** Returns false if a document with {@code keys}, or higher ones, cannot be among the best. */
  boolean isCompetitive(long[] keys, int segmentIndex) {
    return order.compareKeys(keys, segmentIndex, bottom) <= 0
        && order.compareKeys(keys, segmentIndex, upperBounds[segmentIndex]) <= 0;
  }

  /** The caller may reuse {@code keys}. */
  void offerDocument(Segment segment, int doc, long[] keys) {
    int segmentIndex = segment.index();
    if (!isCompetitive(keys, segmentIndex)
        || order.compareKeys(keys, segmentIndex, lowerBounds[segmentIndex]) < 0) {
      return;
    }
    Candidate candidate = new Candidate(keys.clone(), segmentIndex, doc);
    if (heldAddresses.contains(candidate.getAddress())) {
      return;
    }
    if (after != null && order.compare(candidate, after) <= 0) {
      lowerBounds[segmentIndex] = candidate;
    } else if (bottom != null && order.compare(candidate, bottom) > 0) {
      upperBounds[segmentIndex] = candidate;
    } else if (groups == null || replaceBestOfGroup(candidate, groups.readGroup(segment, doc))) {
      heldAddresses.add(candidate.getAddress());
      addCandidate(candidate);
    }
  }

  private void addCandidate(Candidate candidate) {
    if (groups == null && capacity <= MAX_INSERTION_CAPACITY) {
      int position = Collections.binarySearch(candidates, candidate, order);
      candidates.add(position < 0 ? -position - 1 : position, candidate);
      truncateCandidates();
      return;
    }
    candidates.add(candidate);
    if (++unsortedCount >= capacity) {
      sortCandidates();
    }
  }

  /** Returns false if {@code group} has a better document. */
  private boolean replaceBestOfGroup(Candidate candidate, @Nullable Object group) {
    Candidate best = bestByGroup.get(group);
    if (best != null) {
      if (order.compare(candidate, best) > 0) {
        return false;
      }
      best.isReplaced = true;
      heldAddresses.remove(best.getAddress());
    }
    candidate.group = group;
    bestByGroup.put(group, candidate);
    return true;
  }

  /** Updates the bottom, unless too few candidates are new to pay for a sort. */
  void finishRun() {
    if (unsortedCount > capacity / GROWTH_DIVISOR && heldAddresses.size() >= capacity) {
      sortCandidates();
    }
  }

  private void sortCandidates() {
    if (unsortedCount >= MIN_PRESORTED_COUNT) {
      order.presortCandidates(
          candidates.subList(candidates.size() - unsortedCount, candidates.size()));
    }
    if (groups != null) {
      candidates.removeIf(candidate -> candidate.isReplaced);
    }
    candidates.sort(order::compareNumbers);
    if (candidates.size() >= capacity) {
      sortTies(capacity - 1);
    }
    unsortedCount = 0;
    truncateCandidates();
  }

  /** Only ties at the cut need strings now. Most other candidates are evicted before the end. */
  private void sortTies(int index) {
    Candidate tied = candidates.get(index);
    int start = index;
    int end = index + 1;
    while (start > 0 && order.compareNumbers(candidates.get(start - 1), tied) == 0) {
      start--;
    }
    while (end < candidates.size() && order.compareNumbers(candidates.get(end), tied) == 0) {
      end++;
    }
    candidates.subList(start, end).sort(order);
  }

  private void truncateCandidates() {
    while (candidates.size() > capacity) {
      Candidate evicted = candidates.removeLast();
      heldAddresses.remove(evicted.getAddress());
      bestByGroup.remove(evicted.group);
      upperBounds[evicted.segmentIndex] = evicted;
    }
    if (candidates.size() == capacity) {
      bottom = candidates.getLast();
    }
  }

  /** Returns the hits in order. */
  FieldDoc[] createHits() {
    if (unsortedCount > 0) {
      sortCandidates();
    }
    candidates.sort(order);
    return order.createHits(candidates);
  }
}
