package io.cedarline.search.highlight;

import io.cedarline.search.compile.CompileContext;
import io.cedarline.search.compile.QueryCompiler;
import io.cedarline.search.query.QueryNode;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.index.Term;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.apache.lucene.util.automaton.ByteRunAutomaton;

/**
 * Reduces a query to a disjunction of its terms, phrases and patterns, which is a form that
 * Lucene's highlighter understands. Excluded clauses are left out.
 */
final class HighlightedTerms extends QueryVisitor {
  private final Set<Query> leaves = new LinkedHashSet<>();

  private HighlightedTerms() {}

  static BooleanQuery compile(CompileContext context, QueryNode node) {
    HighlightedTerms visitor = new HighlightedTerms();
    QueryCompiler.reportErrors(() -> new QueryCompiler(context).compile(node)).visit(visitor);
    BooleanQuery.Builder disjunction = new BooleanQuery.Builder();
    visitor.leaves.forEach(leaf -> disjunction.add(leaf, Occur.SHOULD));
    return disjunction.build();
  }

  @Override
  public void consumeTerms(Query query, Term... terms) {
    if (query instanceof PhraseQuery || query instanceof MultiPhraseQuery) {
      leaves.add(query);
    } else {
      Arrays.stream(terms).map(TermQuery::new).forEach(leaves::add);
    }
  }

  @Override
  public void consumeTermsMatching(
      Query query, String field, Supplier<ByteRunAutomaton> automaton) {
    leaves.add(query);
  }

  @Override
  public QueryVisitor getSubVisitor(Occur occur, Query parent) {
    if (parent instanceof SpanQuery) {
      leaves.add(parent);
      return EMPTY_VISITOR;
    }
    return super.getSubVisitor(occur, parent);
  }

  @Override
  public void visitLeaf(Query query) {
    if (query instanceof ToParentBlockJoinQuery join) {
      join.getChildQuery().visit(this);
    }
  }
}
