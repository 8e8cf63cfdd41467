package io.cedarline.search.analysis;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.analysis.FilteringTokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;

/** Keeps the first occurrence of each term. The thread that consumes the stream owns it. */
final class UniqueTokenFilter extends FilteringTokenFilter {
  private final CharTermAttribute term = addAttribute(CharTermAttribute.class);

  /** Unlike Lucene's sets, this one stays fast if the terms have equal hash codes. */
  private Set<String> seenTerms = new HashSet<>();

  UniqueTokenFilter(TokenStream input) {
    super(input);
  }

  @Override
  protected boolean accept() {
    return seenTerms.add(term.toString());
  }

  @Override
  public void reset() throws IOException {
    super.reset();
    // clear() takes time in the capacity, which one long value would raise for all later ones.
    seenTerms = new HashSet<>();
  }
}
