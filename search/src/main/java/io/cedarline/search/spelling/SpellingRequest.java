package io.cedarline.search.spelling;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator asks of the term dictionaries of each node. It maps to JSON.
 *
 * @param text its tokens get neighbors from each of {@code generators}
 * @param skipsAddedTokens whether shingles and synonyms are left out of those tokens
 * @param countedTerms the terms of {@code field} whose occurrences are counted
 * @param tokens if not null, they replace the tokens of {@code text}
 */
public record SpellingRequest(
    String field,
    String text,
    @Nullable String analyzer,
    boolean skipsAddedTokens,
    List<CandidateGenerator> generators,
    List<String> countedTerms,
    @Nullable List<SpellingCounts.Token> tokens) {
  public static SpellingRequest ofCountedTerms(String field, List<String> terms) {
    return new SpellingRequest(field, "", null, false, List.of(), terms, null);
  }

  SpellingRequest withTokens(List<SpellingCounts.Token> newTokens) {
    return new SpellingRequest(
        field, text, analyzer, skipsAddedTokens, generators, countedTerms, newTokens);
  }
}
