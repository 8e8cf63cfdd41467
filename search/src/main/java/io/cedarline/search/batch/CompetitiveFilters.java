package io.cedarline.search.batch;

import java.util.ArrayList;
import java.util.List;

/**
 * Derives from a scorer the cheap filters that a document within {@code limits} must match to reach
 * a score. They reject most candidates before any is scored.
 *
 * @param base what every match satisfies, apart from the scorer
 */
record CompetitiveFilters(AndFilter base, ScoreLimits limits) {
  /** Testing more clauses, and then again while scoring, costs more than it saves. */
  private static final int MAX_UNION_SIZE = 8;

  /** Returns {@code base}, narrowed for documents that {@code scorer} gives {@code minScore}. */
  AndFilter narrowFilter(Scorer scorer, float minScore) {
    List<Filter> required = new ArrayList<>(base.getRequired());
    List<Filter> shared =
        scorer instanceof BooleanScorer bool ? findSharedFilters(bool, minScore) : List.of();
    if (shared.isEmpty()) {
      addFilters(scorer, minScore, required);
    }
    required.addAll(shared);
    return base.withClauses(required, base.getExcluded());
  }

  private void addFilters(Scorer scorer, float minScore, List<Filter> required) {
    switch (scorer) {
      case TermScorer term -> {
        if (!required.contains(term.getFilter())) {
          required.add(term.getFilter());
        }
      }
      case SynonymScorer synonyms -> addSynonymFilters(synonyms, minScore, required);
      case PhraseScorer phrase ->
          phrase.elements().forEach(element -> addUnion(element.terms(), 1, 0, required));
      case BooleanScorer bool -> addBooleanFilters(bool, minScore, required);
      case DisMaxScorer disMax -> addDisMaxFilters(disMax, minScore, required);
      case FunctionScorer function -> {
        FunctionScorer.Cutoff cutoff = function.computeCutoff(limits, minScore);
        required.addAll(cutoff.filters());
        addFilters(function.query(), cutoff.minQueryScore(), required);
      }
      case MinScoreScorer minimum ->
          addFilters(minimum.scorer(), Math.max(minScore, minimum.minScore()), required);
      case ConstantScorer _, LuceneScorer _ -> {}
    }
  }

  /** A document needs a second synonym if the tier's own is not frequent enough in it. */
  private void addSynonymFilters(SynonymScorer scorer, float minScore, List<Filter> required) {
    List<TermScorer> terms = new ArrayList<>(scorer.synonyms().terms());
    ScoreLimits.Tier tier = limits.tier();
    if (tier != null) {
      terms.removeIf(
          term ->
              term.getFilter().equals(tier.term())
                  && scorer.retainTerm(term).computeMaxScore(limits) < minScore);
    }
    addUnion(terms, 1, 0, required);
  }

  /**
   * Returns the filters that a document needs both with any one optional clause, and with none. A
   * boosting phrase, for example, has the same terms as the best field.
   */
  private List<Filter> findSharedFilters(BooleanScorer scorer, float minScore) {
    if (scorer.required().isEmpty()
        || scorer.optional().isEmpty()
        || !scorer.optional().stream().allMatch(PhraseScorer.class::isInstance)) {
      return List.of();
    }
    List<Filter> shared = listFilters(new BooleanScorer(scorer.required(), List.of(), 0), minScore);
    scorer.optional().forEach(clause -> shared.retainAll(listFilters(clause, 0)));
    return shared;
  }

  private List<Filter> listFilters(Scorer scorer, float minScore) {
    List<Filter> filters = new ArrayList<>();
    addFilters(scorer, minScore, filters);
    return filters;
  }

  private void addBooleanFilters(BooleanScorer scorer, float minScore, List<Filter> required) {
    double slack = scorer.computeSlack(limits, minScore);
    for (Scorer clause : scorer.required()) {
      addFilters(clause, BooleanScorer.computeMinClauseScore(clause, limits, slack), required);
    }
    int essentialCount = 0;
    for (Scorer clause : scorer.optional()) {
      float minClauseScore = BooleanScorer.computeMinClauseScore(clause, limits, slack);
      if (minClauseScore > 0) {
        addFilters(clause, minClauseScore, required);
        essentialCount++;
      }
    }
    if (essentialCount < scorer.minimumOptionalCount()) {
      addUnion(scorer.optional(), scorer.minimumOptionalCount(), 0, required);
    }
  }

  private void addDisMaxFilters(DisMaxScorer scorer, float minScore, List<Filter> required) {
    addUnion(
        scorer.findEssentialClauses(limits, minScore),
        1,
        scorer.tieBreaker() > 0 ? 0 : minScore,
        required);
  }

  /** Requires {@code minimumCount} of {@code allClauses} to reach {@code minScore}. */
  private void addUnion(
      List<? extends Scorer> allClauses, int minimumCount, float minScore, List<Filter> required) {
    List<Scorer> clauses = new ArrayList<>(allClauses);
    clauses.removeIf(
        clause -> clause instanceof TermScorer term && limits.excludes(term.getFilter()));
    if (clauses.size() == minimumCount) {
      clauses.forEach(clause -> addFilters(clause, minScore, required));
    } else if (clauses.size() <= MAX_UNION_SIZE) {
      List<Filter> alternatives = new ArrayList<>();
      for (Scorer clause : clauses) {
        List<Filter> filters = listFilters(clause, minScore);
        if (filters.isEmpty()) {
          return;
        }
        alternatives.add(
            filters.size() == 1 ? filters.getFirst() : base.withClauses(filters, List.of()));
      }
      required.add(new OrFilter(alternatives, minimumCount));
    }
  }
}
