package io.cedarline.search.batch;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;

/**
 * A phrase without slop. Its first position has one term, which bounds its frequency.
 *
 * @param terms the alternative terms of each position, such as the expansions of a prefix
 * @param offsets the offset of each position from the start of the phrase
 */
record ExactPhrase(List<List<Term>> terms, List<Integer> offsets) {
  /** Throws {@link UnsupportedSearchException} if {@code query} is not such a phrase. */
  static ExactPhrase fromQuery(Query query) {
    return switch (query) {
      case PhraseQuery phrase when phrase.getSlop() == 0 ->
          new ExactPhrase(
              Arrays.stream(phrase.getTerms()).map(List::of).toList(),
              Arrays.stream(phrase.getPositions()).boxed().toList());
      case MultiPhraseQuery phrase
          when phrase.getSlop() == 0 && phrase.getTermArrays()[0].length == 1 ->
          new ExactPhrase(
              Arrays.stream(phrase.getTermArrays()).map(Arrays::asList).toList(),
              Arrays.stream(phrase.getPositions()).boxed().toList());
      default -> throw new UnsupportedSearchException();
    };
  }

  Term getFirstTerm() {
    return terms.getFirst().getFirst();
  }
}
