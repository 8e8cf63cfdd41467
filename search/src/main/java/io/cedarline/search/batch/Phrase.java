package io.cedarline.search.batch;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;

/**
 * A sequence of two or more elements, each of which any of several terms may match.
 *
 * @param offsets the ascending position of each element within the phrase
 */
record Phrase(String field, List<List<Term>> elements, List<Integer> offsets, int slop) {
  /** {@code query} is one of Lucene's two phrase queries, and is rewritten. */
  static Phrase from(Query query) {
    return switch (query) {
      case PhraseQuery phrase ->
          new Phrase(
              phrase.getField(),
              Arrays.stream(phrase.getTerms()).map(List::of).toList(),
              Arrays.stream(phrase.getPositions()).boxed().toList(),
              phrase.getSlop());
      case MultiPhraseQuery phrase ->
          new Phrase(
              phrase.getTermArrays()[0][0].field(),
              Arrays.stream(phrase.getTermArrays()).map(Arrays::asList).toList(),
              Arrays.stream(phrase.getPositions()).boxed().toList(),
              phrase.getSlop());
      default -> throw new IllegalArgumentException(query + " is not a phrase");
    };
  }

  /**
   * With slop, two elements that share a term could claim one occurrence. {@link PhraseCounter}
   * resolves that for one repeated term, among single terms with distinct offsets. In other
   * phrases, Lucene's result can depend on the first document that it reads.
   */
  boolean needsLucene() {
    Set<Term> terms = new HashSet<>();
    Set<Term> repeatedTerms = new HashSet<>();
    for (List<Term> element : elements) {
      element.stream().filter(term -> !terms.add(term)).forEach(repeatedTerms::add);
    }
    return slop > 0
        && !repeatedTerms.isEmpty()
        && (repeatedTerms.size() > 1
            || elements.stream().anyMatch(element -> element.size() > 1)
            || Set.copyOf(offsets).size() < offsets.size());
  }

  /** Returns, for each element, the index of the next equal element, or -1. */
  int[] findNextRepeats() {
    int[] nextRepeats = new int[elements.size()];
    Map<List<Term>, Integer> nextIndexes = new HashMap<>();
    for (int i = nextRepeats.length - 1; i >= 0; i--) {
      nextRepeats[i] = Objects.requireNonNullElse(nextIndexes.put(elements.get(i), i), -1);
    }
    return nextRepeats;
  }
}
