package io.cedarline.search.batch;

import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.TermDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;

/**
 * The terms that a fuzzy query stands for. They are found in one dictionary for all segments, where
 * Lucene builds automata and runs them over each segment's terms.
 *
 * @param documentFrequency the highest of any of the terms, with which all of them are scored
 */
record FuzzyExpansion(List<BoostedTerm> terms, int documentFrequency) {
  private static final Comparator<BoostedTerm> BEST_FIRST =
      Comparator.comparingDouble(BoostedTerm::boost).reversed().thenComparing(BoostedTerm::text);

  /** A term, and how similar it is to the query's. */
  record BoostedTerm(BytesRef text, float boost) {}

  static FuzzyExpansion find(
      FuzzyQuery query, int maxTermCount, ResidentView view, FilterPlanner planner)
      throws IOException {
    List<BoostedTerm> terms = new ArrayList<>();
    long documentFrequency = 0;
    for (BoostedTerm candidate : findCandidates(query, view)) {
      if (terms.size() == maxTermCount) {
        break;
      }
      BytesRef text = BytesRef.deepCopyOf(candidate.text());
      long frequency =
          planner.planScoredTerm(new Term(query.getField(), text)).filter().estimateCount();
      // The dictionary also has terms of other shards, and of segments that are gone.
      if (frequency > 0) {
        terms.add(new BoostedTerm(text, Math.max(0, candidate.boost())));
        documentFrequency = Math.max(documentFrequency, frequency);
      }
    }
    terms.sort(Comparator.comparing(BoostedTerm::text));
    return new FuzzyExpansion(terms, (int) documentFrequency);
  }

  private static SortedSet<BoostedTerm> findCandidates(FuzzyQuery query, ResidentView view)
      throws IOException {
    SortedSet<BoostedTerm> candidates = new TreeSet<>(BEST_FIRST);
    Term term = query.getTerm();
    if (query.getMaxEdits() == 0) {
      candidates.add(new BoostedTerm(term.bytes(), 1));
      return candidates;
    }
    EditDistance distance = new EditDistance(query);
    for (TermDictionary dictionary : view.getVocabularies(term.field())) {
      for (BytesRef similar : dictionary.findSimilarTerms(term.bytes(), query.getMaxEdits())) {
        float boost = distance.computeBoost(similar);
        if (!Float.isNaN(boost)) {
          candidates.add(new BoostedTerm(similar, boost));
        }
      }
    }
    return candidates;
  }
}
