package io.cedarline.search.compile;

import io.cedarline.common.runtime.Cancellation;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.BoostAttribute;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiTermQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Expands a fuzzy query to the most similar {@link LiveTerms}, and scores them with the highest of
 * their document frequencies, as Lucene's default does. A searcher may compute it by faster means.
 */
public final class FuzzyRewrite extends MultiTermQuery.RewriteMethod {
  private static final Comparator<Candidate> MOST_SIMILAR_FIRST =
      Comparator.comparingDouble(Candidate::boost).reversed().thenComparing(Candidate::term);

  private final int maxExpansions;

  private record Candidate(Term term, float boost) {}

  /** A searcher that can expand fuzzy queries. */
  public interface Expander {
    /** Returns the rewritten query, or empty to leave the work to Lucene. */
    Optional<Query> expandFuzzyQuery(FuzzyQuery query, int maxTermCount) throws IOException;
  }

  FuzzyRewrite(int maxExpansions) {
    this.maxExpansions = maxExpansions;
  }

  @Override
  public Query rewrite(IndexSearcher searcher, MultiTermQuery query) throws IOException {
    Cancellation.throwIfCancelled();
    int maxTermCount = Math.min(maxExpansions, IndexSearcher.getMaxClauseCount());
    Optional<Query> expanded =
        searcher instanceof Expander expander
            ? expander.expandFuzzyQuery((FuzzyQuery) query, maxTermCount)
            : Optional.empty();
    return expanded.isPresent()
        ? expanded.get()
        : createUnion(searcher, findCandidates(searcher.getIndexReader(), query, maxTermCount));
  }

  private static List<Candidate> findCandidates(
      IndexReader reader, MultiTermQuery query, int maxTermCount) throws IOException {
    Terms allTerms = MultiTerms.getTerms(reader, query.getField());
    if (allTerms == null) {
      return List.of();
    }
    TermsEnum terms = query.getTermsEnum(allTerms);
    BoostAttribute boost = terms.attributes().addAttribute(BoostAttribute.class);
    LiveTerms liveTerms = new LiveTerms(reader);
    NavigableSet<Candidate> best = new TreeSet<>(MOST_SIMILAR_FIRST);
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      if ((best.size() < maxTermCount || boost.getBoost() > best.last().boost)
          && liveTerms.isLive(terms)) {
        best.add(new Candidate(new Term(query.getField(), term), boost.getBoost()));
        if (best.size() > maxTermCount) {
          best.removeLast();
        }
      }
    }
    return best.stream().sorted(Comparator.comparing(Candidate::term)).toList();
  }

  private static Query createUnion(IndexSearcher searcher, List<Candidate> candidates)
      throws IOException {
    TermStatisticsSource statistics = TermStatisticsSource.of(searcher);
    int frequency = 0;
    for (Candidate candidate : candidates) {
      frequency = Math.max(frequency, statistics.countDocuments(candidate.term));
    }
    BooleanQuery.Builder union = new BooleanQuery.Builder();
    for (Candidate candidate : candidates) {
      Query query = statistics.createTermQuery(candidate.term, frequency);
      union.add(QueryCompiler.applyBoost(query, Math.max(0, candidate.boost)), Occur.SHOULD);
    }
    return union.build();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof FuzzyRewrite rewrite && maxExpansions == rewrite.maxExpansions;
  }

  @Override
  public int hashCode() {
    return maxExpansions;
  }
}
