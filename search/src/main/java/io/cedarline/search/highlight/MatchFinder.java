package io.cedarline.search.highlight;

import io.cedarline.search.mapping.MetadataFields;
import io.cedarline.search.mapping.StringFieldType;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.uhighlight.FieldOffsetStrategy;
import org.apache.lucene.search.uhighlight.UHComponents;
import org.apache.lucene.search.uhighlight.UnifiedHighlighter;

/** Exposes the part of Lucene's highlighter that finds the offsets of matches in a text. */
final class MatchFinder extends UnifiedHighlighter {
  /** Separates the values of a field in one text. */
  static final char VALUE_SEPARATOR = MULTIVAL_SEP_CHAR;

  private MatchFinder(Builder builder) {
    super(builder);
  }

  /** The result marks each term of a phrase by itself. One thread owns it. */
  static FieldOffsetStrategy createStrategy(
      StringFieldType field, Query query, boolean requiresFieldMatch) {
    MatchFinder finder =
        new MatchFinder(
            builderWithoutSearcher(field.getIndexAnalyzer())
                .withWeightMatches(false)
                .withFieldMatcher(
                    requiresFieldMatch
                        ? field.getName()::equals
                        : name -> !name.equals(MetadataFields.ID)));
    UHComponents components =
        finder.getHighlightComponents(field.getName(), query, extractTerms(query));
    return finder.getOffsetStrategy(finder.getOptimizedOffsetSource(components), components);
  }
}
