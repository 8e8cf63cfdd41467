package io.cedarline.search.batch;

import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.Postings;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.TermUnionKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.Term;

/** Plans the filters of the phrases of one search. */
final class PhrasePlanner {
  /** An element with more terms is tested as one cached set. */
  private static final int MAX_SEPARATE_TERMS = 4;

  private final ResidentView view;
  private final FilterPlanner filters;
  private final Map<Phrase, Plan> plans = new HashMap<>();

  /** {@code candidates} matches the documents that have a term of each element. */
  record Plan(AndFilter candidates, PhraseFilter positions) {}

  PhrasePlanner(ResidentView view, FilterPlanner filters) {
    this.view = view;
    this.filters = filters;
  }

  boolean hasPhrases() {
    return !plans.isEmpty();
  }

  Plan plan(Phrase phrase) throws IOException {
    Plan plan = plans.get(phrase);
    if (plan == null) {
      plan = createPlan(phrase);
      plans.put(phrase, plan);
    }
    return plan;
  }

  private Filter planUnion(List<Term> element, List<FilterPlanner.ScoredTerm> terms)
      throws IOException {
    if (terms.size() > MAX_SEPARATE_TERMS) {
      TermUnionKey key = new TermUnionKey(element);
      List<PerSegment<Postings>> postings =
          terms.stream().map(FilterPlanner.ScoredTerm::postings).toList();
      return new SetFilter(key, key.getSets(view, postings), view.getSegments());
    }
    List<Filter> sets = new ArrayList<>();
    terms.forEach(term -> sets.add(term.filter()));
    return filters.createUnion(sets);
  }

  private Plan createPlan(Phrase phrase) throws IOException {
    List<Filter> required = new ArrayList<>();
    List<List<TermPositions>> elements = new ArrayList<>();
    for (List<Term> element : phrase.elements()) {
      List<FilterPlanner.ScoredTerm> terms = new ArrayList<>();
      List<TermPositions> positions = new ArrayList<>();
      for (Term term : element) {
        terms.add(filters.planScoredTerm(term));
        positions.add(new TermPositions(terms.getLast(), view));
      }
      required.add(planUnion(element, terms));
      elements.add(positions);
    }
    return new Plan(
        filters.createConjunction(required, List.of()), new PhraseFilter(phrase, elements));
  }
}
