package io.cedarline.search.matching;

import io.cedarline.search.compile.DeterministicSearcher;
import io.cedarline.search.compile.PrefixExpander;
import io.cedarline.search.compile.TermStatisticsSource;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.util.BytesRef;

/** Compiles a saved query without a document. One thread owns an instance. */
final class PlaceholderSearcher extends DeterministicSearcher
    implements PrefixExpander, TermStatisticsSource {
  private boolean hasExpandedPrefix;

  PlaceholderSearcher() {
    super(DocumentReader.EMPTY_DOCUMENT, null);
  }

  /** The prefix stands for its expansions, so that the phrase keeps its other positions. */
  @Override
  public Collection<BytesRef> expandPrefix(Term prefix, int maxCount) {
    hasExpandedPrefix = true;
    return List.of(prefix.bytes());
  }

  /**
   * Any term may occur in a later document. {@code cross_fields} drops one that has no document.
   */
  @Override
  public int countDocuments(Term term) {
    return 1;
  }

  @Override
  public TermQuery createTermQuery(Term term, int documentFrequency) {
    return new TermQuery(term);
  }

  @Override
  public CollectionStatistics collectionStatistics(String field) {
    return new CollectionStatistics(field, 1, 1, 1, 1);
  }

  /** Returns whether the query must be compiled again for each document. */
  boolean hasExpandedPrefix() {
    return hasExpandedPrefix;
  }
}
