package io.cedarline.search.analysis;

import io.cedarline.search.parse.JsonOptions;
import java.io.IOException;
import java.io.StringReader;
import java.text.ParseException;
import java.util.function.UnaryOperator;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.synonym.SolrSynonymParser;
import org.apache.lucene.analysis.synonym.SynonymFilter;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import org.apache.lucene.analysis.synonym.SynonymMap;
import org.apache.lucene.util.CharsRef;

/** Creates synonym filters from inline rules in Solr's format. */
final class Synonyms {
  private static final int MAX_PAIR_COUNT = 1 << 21;
  private static final int STEPS_PER_PAIR = 64;

  private Synonyms() {}

  /** A rule with n words has n squared pairs. Stored settings are compiled without a budget. */
  private static final class MeteredParser extends SolrSynonymParser {
    private int pairCount;

    MeteredParser(boolean expands, Analyzer ruleAnalyzer) {
      super(true, expands, ruleAnalyzer);
    }

    @Override
    public void add(CharsRef input, CharsRef output, boolean includesOriginal) {
      if (AnalysisBudget.isActive() && ++pairCount > MAX_PAIR_COUNT) {
        throw AnalysisBudget.createError(
            "the [synonyms] of a filter have more than %d pairs of words; shorten the longest rules, or map their words to one with [=>]"
                .formatted(MAX_PAIR_COUNT));
      }
      AnalysisBudget.addSteps((long) STEPS_PER_PAIR + input.length + output.length);
      super.add(input, output, includesOriginal);
    }
  }

  static UnaryOperator<TokenStream> create(
      JsonOptions parameters, Analyzer ruleAnalyzer, boolean keepsGraph) throws IOException {
    boolean expands = parameters.getBoolean("expand", true);
    boolean lenient = parameters.getBoolean("lenient", false);
    // The rules of any filter that only searches use can be updated, with or without this flag.
    parameters.getBoolean("updateable", false);
    SolrSynonymParser parser = new MeteredParser(expands, ruleAnalyzer);
    for (String rule : parameters.getStrings("synonyms")) {
      try {
        parser.parse(new StringReader(rule));
      } catch (ParseException e) {
        if (!lenient) {
          Throwable cause = e.getCause() == null ? e : e.getCause();
          throw parameters.createError("invalid rule [" + rule + "]: " + cause.getMessage());
        }
      }
    }
    SynonymMap synonyms = parser.build();
    if (synonyms.fst == null) {
      return UnaryOperator.identity();
    }
    return keepsGraph
        ? input -> new SynonymGraphFilter(input, synonyms, false)
        : input -> createOverlayFilter(input, synonyms);
  }

  /**
   * Lays each synonym over the positions of the text. Lucene's replacement for this filter, a
   * flattened graph, moves the following words, so that a phrase no longer finds its literal text.
   */
  @SuppressWarnings("deprecation")
  private static TokenStream createOverlayFilter(TokenStream input, SynonymMap synonyms) {
    return new SynonymFilter(input, synonyms, false);
  }
}
