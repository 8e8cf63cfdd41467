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
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/** A searcher that can list the terms with a prefix without seeking it in every segment. */
public interface PrefixExpander {
  /** Returns the same as {@link #readTerms}. */
  Collection<BytesRef> expandPrefix(Term prefix, int maxCount) throws IOException;

  /** Returns the first {@code maxCount} terms that start with {@code prefix}, in order. */
  static Collection<BytesRef> readTerms(IndexReader reader, Term prefix, int maxCount)
      throws IOException {
    List<BytesRef> expansions = new ArrayList<>();
    Terms terms = MultiTerms.getTerms(reader, prefix.field());
    TermsEnum iterator = terms == null ? TermsEnum.EMPTY : terms.iterator();
    BytesRef term =
        iterator.seekCeil(prefix.bytes()) == TermsEnum.SeekStatus.END ? null : iterator.term();
    while (term != null
        && StringHelper.startsWith(term, prefix.bytes())
        && expansions.size() < maxCount) {
      expansions.add(BytesRef.deepCopyOf(term));
      term = iterator.next();
    }
    return expansions;
  }
}
