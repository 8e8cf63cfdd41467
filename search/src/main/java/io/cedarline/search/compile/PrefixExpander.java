package io.cedarline.search.compile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.MultiTerms;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A searcher that can list the terms with a prefix without seeking it in every segment. */
public interface PrefixExpander {
  /** Returns the same as {@link #readTerms}. */
  Collection<BytesRef> expandPrefix(Term prefix, int maxCount) throws IOException;

  /** Returns the same as {@link #readTerms}, by the fastest means that {@code searcher} has. */
  static Collection<BytesRef> findTerms(IndexSearcher searcher, Term prefix, int maxCount)
      throws IOException {
    return searcher instanceof PrefixExpander expander
        ? expander.expandPrefix(prefix, maxCount)
        : readTerms(searcher.getIndexReader(), prefix, maxCount);
  }

  /**
   * Returns the first {@code maxCount} {@link LiveTerms} that start with {@code prefix}, in order.
   */
  static Collection<BytesRef> readTerms(IndexReader reader, Term prefix, int maxCount)
      throws IOException {
    List<BytesRef> expansions = new ArrayList<>();
    LiveTerms liveTerms = new LiveTerms(reader);
    Terms terms = MultiTerms.getTerms(reader, prefix.field());
    TermsEnum iterator = terms == null ? TermsEnum.EMPTY : terms.iterator();
    BytesRef term =
        iterator.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : iterator.term();
    while (term != null
        && StringHelper.startsWith(term, prefix.bytes())
        && expansions.size() < maxCount) {
      if (liveTerms.isLive(iterator)) {
        expansions.add(BytesRef.deepCopyOf(term));
      }
      term = iterator.next();
    }
    return expansions;
  }
}
