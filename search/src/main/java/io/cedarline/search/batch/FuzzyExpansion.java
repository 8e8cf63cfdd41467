package io.cedarline.search.batch;

import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.SimilarTerms;
import io.cedarline.search.resident.TermDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.index.Term;
import org.apache.lucene.internal.hppc.IntArrayList;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.util.BytesRef;

/**
 * The terms that a fuzzy query stands for. They are found in one dictionary for all segments, where
 * Lucene builds automata and runs them over each segment's terms.
 *
 * @param documentFrequency the highest of any of the terms, with which all of them are scored
 */
record FuzzyExpansion(List<BoostedTerm> terms, int documentFrequency) {
  /** A term, and how similar it is to the query's. */
  record BoostedTerm(BytesRef text, float boost) {}

  /** Candidates of one dictionary that have the same boost. */
  private record CodeGroup(TermDictionary dictionary, float boost, IntArrayList codes) {}

  static FuzzyExpansion find(
      FuzzyQuery query,
      int maxTermCount,
      ResidentView view,
      FilterPlanner planner,
      ScorerPlanner scorers)
      throws IOException {
    List<BoostedTerm> terms = new ArrayList<>();
    long documentFrequency = 0;
    NavigableMap<Float, List<CodeGroup>> groups = findCandidates(query, view);
    for (Map.Entry<Float, List<CodeGroup>> entry : groups.descendingMap().entrySet()) {
      if (terms.size() == maxTermCount) {
        break;
      }
      Iterator<BytesRef> candidates =
          (entry.getKey() == 1 ? Set.of(query.getTerm().bytes()) : readTerms(entry.getValue()))
              .iterator();
      while (terms.size() < maxTermCount && candidates.hasNext()) {
        Term term = new Term(query.getField(), candidates.next());
        FilterPlanner.ScoredTerm scored = planner.planScoredTerm(term);
        // The dictionary also has terms of other shards, and of deleted documents.
        if (scored.filter().hasLiveDocument()) {
          terms.add(new BoostedTerm(term.bytes(), Math.max(0, entry.getKey())));
          documentFrequency = Math.max(documentFrequency, scorers.getDocumentFrequency(scored));
        }
      }
    }
    terms.sort(Comparator.comparing(BoostedTerm::text));
    return new FuzzyExpansion(terms, (int) documentFrequency);
  }

  /** Returns the candidates by boost. Only the query's own term has a boost of 1. */
  private static NavigableMap<Float, List<CodeGroup>> findCandidates(
      FuzzyQuery query, ResidentView view) throws IOException {
    NavigableMap<Float, List<CodeGroup>> candidates = new TreeMap<>();
    candidates.put(1f, new ArrayList<>());
    if (query.getMaxEdits() == 0) {
      return candidates;
    }
    for (TermDictionary dictionary : view.getVocabularies(query.getField())) {
      List<CodeGroup> groups = new ArrayList<>();
      SimilarTerms.visitTerms(
          view,
          dictionary,
          query,
          (code, boost) -> getGroup(groups, dictionary, boost).codes.add(code));
      for (CodeGroup group : groups) {
        candidates.computeIfAbsent(group.boost, _ -> new ArrayList<>()).add(group);
      }
    }
    return candidates;
  }

  private static CodeGroup getGroup(
      List<CodeGroup> groups, TermDictionary dictionary, float boost) {
    for (CodeGroup group : groups) {
      if (group.boost == boost) {
        return group;
      }
    }
    groups.add(new CodeGroup(dictionary, boost, new IntArrayList()));
    return groups.getLast();
  }

  private static SortedSet<BytesRef> readTerms(List<CodeGroup> groups) {
    SortedSet<BytesRef> terms = new TreeSet<>();
    for (CodeGroup group : groups) {
      group.dictionary.visitTerms(group.codes, (term, _) -> terms.add(term.clone()));
    }
    return terms;
  }
}
