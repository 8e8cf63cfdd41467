package io.cedarline.search.matching;

import io.cedarline.search.compile.DeterministicSearcher;
import io.cedarline.search.compile.FuzzyRewrite;
import io.cedarline.search.resident.EditDistance;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.FuzzyQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;

/**
 * Searches the index of one percolated document, for matches but not for scores. Comparing a fuzzy
 * term with each of so few terms costs far less than building Lucene's automata.
 */
final class SlotSearcher extends DeterministicSearcher implements FuzzyRewrite.Expander {
  SlotSearcher(IndexReader reader) {
    super(reader, null);
  }

  @Override
  public Optional<Query> expandFuzzyQuery(FuzzyQuery query, int maxTermCount) throws IOException {
    if (!EditDistance.isSupported(query)) {
      return Optional.empty();
    }
    EditDistance distance = new EditDistance(query);
    List<BytesRef> matches = new ArrayList<>();
    Terms allTerms = MultiTerms.getTerms(getIndexReader(), query.getField());
    TermsEnum terms = allTerms == null ? TermsEnum.EMPTY : allTerms.iterator();
    for (BytesRef term = terms.next(); term != null; term = terms.next()) {
      if (distance.matchesTerm(term)) {
        if (matches.size() == maxTermCount) {
          // The choice among the terms can decide which nested objects match.
          return Optional.empty();
        }
        matches.add(BytesRef.deepCopyOf(term));
      }
    }
    return Optional.of(new TermInSetQuery(query.getField(), matches));
  }
}
