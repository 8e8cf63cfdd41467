package io.cedarline.search.batch;

import io.cedarline.search.resident.PerSegment;
import io.cedarline.search.resident.Postings;
import io.cedarline.search.resident.ResidentView;
import io.cedarline.search.resident.TermUnionKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;

/** Plans the filters of alternative terms, such as the expansions of a prefix or a fuzzy term. */
final class TermUnions {
  /** More alternatives are tested as one cached set. */
  private static final int MAX_SEPARATE_TERMS = 4;

  private TermUnions() {}

  static Filter planUnion(List<Term> terms, FilterPlanner planner, ResidentView view)
      throws IOException {
    List<Filter> sets = new ArrayList<>();
    List<PerSegment<Postings>> postings = new ArrayList<>();
    for (Term term : terms) {
      FilterPlanner.ScoredTerm scored = planner.planScoredTerm(term);
      sets.add(scored.filter());
      postings.add(scored.postings());
    }
    if (terms.size() <= MAX_SEPARATE_TERMS) {
      return planner.createUnion(sets);
    }
    TermUnionKey key = new TermUnionKey(terms);
    return new SetFilter(key, key.getSets(view, postings), view.getSegments());
  }

  /**
   * Plans a {@code MUST} clause of {@code parent}. The only one keeps its terms apart, so that
   * those with low scores can be skipped.
   */
  static Filter planRequired(
      Query clause, BooleanQuery parent, FilterPlanner planner, ResidentView view)
      throws IOException {
    if (!(clause instanceof BooleanQuery union)
        || union.clauses().size() <= MAX_SEPARATE_TERMS
        || union.getMinimumNumberShouldMatch() > 1
        || parent.getClauses(BooleanClause.Occur.MUST).size() == 1) {
      return planner.plan(clause);
    }
    List<Term> terms = new ArrayList<>();
    for (BooleanClause alternative : union) {
      Query query =
          alternative.query() instanceof BoostQuery boost ? boost.getQuery() : alternative.query();
      // Only expanded terms have term states, and only their lists recur in other searches.
      if (alternative.occur() != BooleanClause.Occur.SHOULD
          || !(query instanceof TermQuery term)
          || term.getTermStates() == null) {
        return planner.plan(clause);
      }
      terms.add(term.getTerm());
    }
    return planUnion(terms, planner, view);
  }
}
