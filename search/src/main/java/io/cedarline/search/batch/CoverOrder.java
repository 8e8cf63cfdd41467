package io.cedarline.search.batch;

import io.cedarline.search.resident.SetKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Orders a cover for a search by score. The bounds of a set leave out the sets before it, so the
 * sets that add most to a score come first, and the others can be skipped.
 */
final class CoverOrder {
  /** A synonym is scanned in advance if the cover's first field is this many times as large. */
  private static final int MIN_COVER_TO_SYNONYM_RATIO = 4;

  private final IdentityHashMap<SetFilter, Float> weights = new IdentityHashMap<>(8);

  /** The synonyms other than the most common one of each group. */
  private final List<FilterPlanner.ScoredTerm> minorSynonyms = new ArrayList<>();

  /** Notes that {@code set} adds at most {@code weight} to a score. */
  void addTerm(SetFilter set, float weight) {
    weights.merge(set, weight, Float::sum);
  }

  void addSynonyms(List<FilterPlanner.ScoredTerm> synonyms, float weight) {
    synonyms.forEach(term -> addTerm(term.filter(), weight));
    synonyms.stream()
        .sorted(Comparator.comparingLong(term -> -term.filter().estimateCount()))
        .skip(1)
        .forEach(minorSynonyms::add);
  }

  /**
   * Returns the sets of {@code cover} in order, after some rare synonyms while there are fewer than
   * {@code maxSetCount}. Without those, every bound would assume that a document has all synonyms.
   */
  List<SetFilter> sortCover(List<SetFilter> cover, int maxSetCount) {
    List<SetFilter> sorted = new ArrayList<>(cover);
    sorted.sort(
        Comparator.<SetFilter>comparingDouble(set -> -weights.getOrDefault(set, 0f))
            .thenComparingLong(SetFilter::estimateCount));
    if (!minorSynonyms.isEmpty() && sorted.getFirst().getKey() instanceof SetKey.TermPostings key) {
      String field = key.term().field();
      long maxCount = countFieldDocuments(cover, field) / MIN_COVER_TO_SYNONYM_RATIO;
      for (FilterPlanner.ScoredTerm synonym : minorSynonyms) {
        if (sorted.size() < maxSetCount
            && synonym.term().field().equals(field)
            && synonym.filter().estimateCount() <= maxCount
            && !sorted.contains(synonym.filter())) {
          sorted.addFirst(synonym.filter());
        }
      }
    }
    return sorted;
  }

  /** Returns the number of sets before the first term of another field. */
  static int countSetsOfFirstField(List<SetFilter> cover) {
    if (cover.size() > 1 && cover.getFirst().getKey() instanceof SetKey.TermPostings key) {
      return (int) cover.stream().takeWhile(set -> isTermOf(set, key.term().field())).count();
    }
    return cover.size();
  }

  private static long countFieldDocuments(List<SetFilter> sets, String field) {
    return sets.stream()
        .filter(set -> isTermOf(set, field))
        .mapToLong(SetFilter::estimateCount)
        .sum();
  }

  private static boolean isTermOf(SetFilter set, String field) {
    return set.getKey() instanceof SetKey.TermPostings key && key.term().field().equals(field);
  }
}
