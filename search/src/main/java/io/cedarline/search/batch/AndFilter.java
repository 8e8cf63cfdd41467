package io.cedarline.search.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches the documents that match every required filter and no excluded one. */
final class AndFilter implements Filter {
  private final List<Filter> required;
  private final List<Filter> excluded;
  private final long maxDoc;
  private @Nullable List<SetFilter> smallestCover;

  /** Without required filters, every document that is not excluded matches. */
  AndFilter(List<Filter> required, List<Filter> excluded, long maxDoc) {
    this.required = new ArrayList<>(required);
    if (required.size() > 1) {
      this.required.sort(Comparator.comparingLong(Filter::estimateCount));
    }
    this.excluded = excluded;
    this.maxDoc = maxDoc;
  }

  /** Returns the required filters, the most selective first. */
  List<Filter> getRequired() {
    return required;
  }

  List<Filter> getExcluded() {
    return excluded;
  }

  /** Returns whether there is no clause, so that every document matches. */
  boolean isEmpty() {
    return required.isEmpty() && excluded.isEmpty();
  }

  /** Returns a conjunction of other clauses over the same segments. */
  AndFilter withClauses(List<Filter> newRequired, List<Filter> newExcluded) {
    return new AndFilter(newRequired, newExcluded, maxDoc);
  }

  AndFilter intersect(AndFilter other) {
    return withClauses(
        Stream.concat(required.stream(), other.required.stream()).toList(),
        Stream.concat(excluded.stream(), other.excluded.stream()).toList());
  }

  /** Assumes that the filters are independent. */
  @Override
  public long estimateCount() {
    double count = (double) maxDoc;
    for (Filter filter : required) {
      count *= estimateShare(filter);
    }
    return (long) Math.ceil(count);
  }

  /** Returns an estimate of the fraction of all documents that match {@code clause}. */
  double estimateShare(Filter clause) {
    return Math.min(1, (double) clause.estimateCount() / maxDoc);
  }

  @Override
  public List<SetFilter> findCover() {
    if (smallestCover == null) {
      smallestCover = findCover(_ -> true);
    }
    return smallestCover;
  }

  /** Returns the smallest cover of a required filter whose sets all pass {@code isUsable}. */
  List<SetFilter> findCover(Predicate<SetFilter> isUsable) {
    List<SetFilter> best = List.of();
    for (Filter filter : required) {
      List<SetFilter> cover = filter.findCover();
      if (!cover.isEmpty()
          && (best.isEmpty() || countDocuments(cover) < countDocuments(best))
          && (cover.size() == 1
              ? isUsable.test(cover.getFirst())
              : cover.stream().allMatch(isUsable))) {
        best = cover;
      }
    }
    return best;
  }

  static long countDocuments(List<SetFilter> sets) {
    long count = 0;
    for (SetFilter set : sets) {
      count += set.estimateCount();
    }
    return count;
  }

  /** Removes the documents that do not match from {@code batch}. */
  void retainMatches(Batch batch) {
    int[] slots = batch.scratch.acquireInts();
    for (Filter filter : required) {
      if (batch.count > 0 && !filter.equals(batch.source)) {
        batch.retainSlots(slots, filter.selectSlots(batch, slots));
      }
    }
    for (Filter filter : excluded) {
      if (batch.count > 0) {
        removeSlots(batch, slots, filter.selectSlots(batch, slots));
      }
    }
    batch.scratch.release(slots);
  }

  private static void removeSlots(Batch batch, int[] slots, int slotCount) {
    for (int i = 0; i < slotCount; i++) {
      batch.documents[slots[i]] = -1;
    }
    int count = 0;
    for (int slot = 0; slot < batch.count; slot++) {
      int doc = batch.documents[slot];
      batch.documents[count] = doc;
      count += ~doc >>> 31;
    }
    batch.setCount(count);
  }

  @Override
  public int selectSlots(Batch batch, int[] slots) {
    Batch matches = new Batch(batch.segment, batch.scratch, batch.scratch.acquireInts());
    matches.fill(batch.documents, 0, batch.count);
    retainMatches(matches);
    int slot = 0;
    for (int i = 0; i < matches.count; i++) {
      while (batch.documents[slot] != matches.documents[i]) {
        slot++;
      }
      slots[i] = slot;
    }
    batch.scratch.release(matches.documents);
    return matches.count;
  }
}
