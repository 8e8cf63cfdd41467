package io.cedarline.search.compile;

import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.search.index.SegmentIdentity;
import io.cedarline.search.memory.LuceneMemory;
import java.io.IOException;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Explanation;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/** Matches, in a reader of several shards, what a rewritten query matches in one of them. */
final class ShardQuery extends Query {
  private final IndexSearcher shard;
  private final Query query;

  private ShardQuery(IndexSearcher shard, Query query) {
    this.shard = shard;
    this.query = query;
  }

  /** The clause limit applies to the result of {@code compilation} alone. */
  static Query compileQuery(
      IndexSearcher shard, Supplier<Query> compilation, MemoryReservation memory) {
    Query query =
        QueryCompiler.reportErrors(() -> QueryRewriter.rewriteQuery(shard, compilation.get()));
    memory.reserve(LuceneMemory.estimateScorerBytes(shard, query));
    return new ShardQuery(shard, QueryCompiler.retainBoosts(query));
  }

  @Override
  public Weight createWeight(IndexSearcher searcher, ScoreMode scoreMode, float boost)
      throws IOException {
    Weight weight =
        shard.createWeight(
            query,
            scoreMode.needsScores() ? ScoreMode.COMPLETE : ScoreMode.COMPLETE_NO_SCORES,
            boost);
    Map<SegmentIdentity, LeafReaderContext> shardLeaves =
        shard.getLeafContexts().stream()
            .collect(Collectors.toMap(leaf -> SegmentIdentity.of(leaf.reader()), leaf -> leaf));
    return new Weight(this) {
      @Override
      public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext leaf) throws IOException {
        LeafReaderContext shardLeaf = shardLeaves.get(SegmentIdentity.of(leaf.reader()));
        if (shardLeaf == null) {
          return null;
        }
        // The children of a split share segments, in which each has other live documents.
        Bits liveDocuments = shardLeaf.reader().getLiveDocs();
        if (liveDocuments == null || shardLeaf.reader().numDocs() == leaf.reader().numDocs()) {
          return weight.scorerSupplier(shardLeaf);
        }
        Scorer scorer = weight.scorer(shardLeaf);
        return scorer == null
            ? null
            : new DefaultScorerSupplier(new LiveDocumentScorer(scorer, liveDocuments));
      }

      @Override
      public Explanation explain(LeafReaderContext leaf, int document) {
        throw new UnsupportedOperationException("explain");
      }

      @Override
      public boolean isCacheable(LeafReaderContext leaf) {
        return false;
      }
    };
  }

  @Override
  public void visit(QueryVisitor visitor) {
    // The limit of clauses applies to each shard, and rewriting has checked it.
  }

  @Override
  public String toString(String field) {
    return "ShardQuery(" + query.toString(field) + ")";
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShardQuery that && shard.equals(that.shard) && query.equals(that.query);
  }

  @Override
  public int hashCode() {
    return query.hashCode();
  }

  private static final class LiveDocumentScorer extends FilteredScorer {
    private final Bits liveDocuments;

    LiveDocumentScorer(Scorer inner, Bits liveDocuments) {
      super(inner, 1);
      this.liveDocuments = liveDocuments;
    }

    @Override
    boolean acceptsMatch() {
      return liveDocuments.get(docID());
    }

    @Override
    public float score() throws IOException {
      return inner.score();
    }
  }
}
