package io.cedarline.search.dependency;

/** An input of a result that can change, or differ between nodes, while the document does not. */
public enum Dependency {
  /**
   * The indexed terms that are among the first {@code max_expansions} of a fuzzy term or prefix.
   */
  TERM_EXPANSIONS,

  /** The frequencies of terms, the lengths of fields, or the mean of a {@code rank_feature}. */
  TERM_STATISTICS,

  /** The document's rank among others, as in {@code knn}, {@code hybrid} or {@code rescore}. */
  RANKING,

  /** Documents that do not match, as in a {@code global} aggregation or a suggester. */
  NON_MATCHING_DOCUMENTS,

  /** A search analyzer or its synonyms, which can change without a rollover. */
  SEARCH_ANALYSIS,

  /** The set of mapped fields: a new field can change the result of a document that lacks it. */
  FIELD_SET
}
