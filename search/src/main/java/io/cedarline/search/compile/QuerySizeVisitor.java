package io.cedarline.search.compile;

import org.apache.lucene.index.Term;
import org.apache.lucene.search.BooleanClause.Occur;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.join.ToParentBlockJoinQuery;
import org.apache.lucene.util.Accountable;
import org.apache.lucene.util.RamUsageEstimator;

/**
 * Estimates a query's heap. Lucene's estimate omits the child of a join. One thread owns an
 * instance.
 */
final class QuerySizeVisitor extends QueryVisitor {
  private static final int BYTES_PER_QUERY = 256;

  private long byteCount;

  private QuerySizeVisitor() {}

  static long estimateBytes(Query query) {
    QuerySizeVisitor visitor = new QuerySizeVisitor();
    query.visit(visitor);
    return visitor.byteCount;
  }

  @Override
  public void consumeTerms(Query query, Term... terms) {
    byteCount += BYTES_PER_QUERY + RamUsageEstimator.sizeOf(terms);
  }

  @Override
  public void visitLeaf(Query query) {
    byteCount += query instanceof Accountable sized ? sized.ramBytesUsed() : BYTES_PER_QUERY;
    if (query instanceof ToParentBlockJoinQuery join) {
      join.getChildQuery().visit(this);
    }
  }

  @Override
  public QueryVisitor getSubVisitor(Occur occur, Query parent) {
    byteCount += BYTES_PER_QUERY;
    if (parent instanceof ScoreFunctionsQuery scored) {
      scored.getFunctions().forEach(function -> function.filter().visit(this));
    }
    return this;
  }
}
