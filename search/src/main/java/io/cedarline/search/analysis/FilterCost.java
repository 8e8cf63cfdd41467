package io.cedarline.search.analysis;

import io.cedarline.search.parse.JsonOptions;
import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/**
 * The steps that a token filter takes for one token of its input.
 *
 * @param isQuadratic whether the filter may copy the token once for each of its characters
 * @param addedLength the characters that the filter's parameters add to each token
 */
record FilterCost(int stepsPerCharacter, boolean isQuadratic, long addedLength) {
  private static final int STEPS_PER_TOKEN = 4;
  private static final int COPIED_CHARACTERS_PER_STEP = 128;

  /** Each character starts a dictionary lookup for every length of a subword. */
  private static final int DECOMPOUNDER_STEPS_PER_CHARACTER = 24;

  static FilterCost of(String type, JsonOptions parameters) {
    return switch (type) {
      case "uppercase",
          "trim",
          "asciifolding",
          "pattern_replace",
          "truncate",
          "length",
          "limit",
          "stop",
          "keep",
          "reverse" ->
          new FilterCost(1, false, 0);
      case "lowercase" ->
          new FilterCost(1, "turkish".equalsIgnoreCase(parameters.findString("language")), 0);
      case "dictionary_decompounder" -> new FilterCost(DECOMPOUNDER_STEPS_PER_CHARACTER, true, 0);
      case "shingle" ->
          new FilterCost(1, true, TokenBounds.computeShingleInsertedLength(parameters));
      default -> new FilterCost(1, true, 0);
    };
  }

  private long computeSteps(int tokenLength) {
    long length = tokenLength + addedLength;
    return STEPS_PER_TOKEN
        + length * (stepsPerCharacter + (isQuadratic ? length / COPIED_CHARACTERS_PER_STEP : 0));
  }

  /**
   * Returns {@code tokens}, each charged to the {@link AnalysisBudget} before the filter gets it.
   */
  TokenStream meterInput(TokenStream tokens) {
    return new TokenFilter(tokens) {
      private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
      private boolean isMetered;

      @Override
      public void reset() throws IOException {
        super.reset();
        isMetered = AnalysisBudget.isActive();
      }

      @Override
      public boolean incrementToken() throws IOException {
        boolean hasToken = input.incrementToken();
        if (hasToken && isMetered) {
          AnalysisBudget.addSteps(computeSteps(term.length()));
        }
        return hasToken;
      }
    };
  }
}
