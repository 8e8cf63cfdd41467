package io.cedarline.search.compile;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.MatchNoDocsQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;

/** Creates a phrase whose last position matches the first indexed terms that extend it. */
final class PhrasePrefixQueries {
  private PhrasePrefixQueries() {}

  /** {@code stream} must have at least one token. */
  static Query createQuery(
      CompileContext context, String field, TokenStream stream, int slop, int maxExpansions)
      throws IOException {
    NavigableMap<Integer, List<Term>> positions = readPositions(field, stream);
    Map.Entry<Integer, List<Term>> last = positions.pollLastEntry();
    SortedSet<Term> expansions = new TreeSet<>();
    for (Term prefix : last.getValue()) {
      addExpansions(context, prefix, expansions, maxExpansions);
    }
    if (expansions.isEmpty()) {
      return MatchNoDocsQuery.INSTANCE;
    }
    MultiPhraseQuery.Builder builder = new MultiPhraseQuery.Builder().setSlop(slop);
    positions.forEach((position, terms) -> builder.add(terms.toArray(Term[]::new), position));
    return builder.add(expansions.toArray(Term[]::new), last.getKey()).build();
  }

  static NavigableMap<Integer, List<Term>> readPositions(String field, TokenStream stream)
      throws IOException {
    TermToBytesRefAttribute term = stream.getAttribute(TermToBytesRefAttribute.class);
    PositionIncrementAttribute increment = stream.getAttribute(PositionIncrementAttribute.class);
    NavigableMap<Integer, List<Term>> positions = new TreeMap<>();
    int position = -1;
    stream.reset();
    while (stream.incrementToken()) {
      position += increment.getPositionIncrement();
      positions
          .computeIfAbsent(position, _ -> new ArrayList<>())
          .add(new Term(field, term.getBytesRef()));
    }
    return positions;
  }

  static void addExpansions(
      CompileContext context, Term prefix, SortedSet<Term> expansions, int maxExpansions)
      throws IOException {
    for (BytesRef term : expandPrefix(context, prefix, maxExpansions)) {
      if (expansions.size() < maxExpansions) {
        expansions.add(new Term(prefix.field(), term));
      }
    }
  }

  private static Collection<BytesRef> expandPrefix(
      CompileContext context, Term prefix, int maxExpansions) throws IOException {
    if (context.resolver() != null) {
      return context.resolver().resolveTerms(TermExpansion.ofPrefix(prefix, maxExpansions));
    }
    return PrefixExpander.findTerms(context.searcher(), prefix, maxExpansions);
  }
}
