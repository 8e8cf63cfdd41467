package io.cedarline.search.matching;

import io.cedarline.search.compile.DeterministicSearcher;
import io.cedarline.search.compile.PrefixExpander;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;

/** Compiles a saved query without a document. One thread owns an instance. */
final class PlaceholderSearcher extends DeterministicSearcher implements PrefixExpander {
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

  /** Returns whether the query must be compiled again for each document. */
  boolean hasExpandedPrefix() {
    return hasExpandedPrefix;
  }
}
