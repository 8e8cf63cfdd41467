package io.cedarline.search.compile;

import io.cedarline.common.runtime.MemoryReservation;
import io.cedarline.search.statistics.StatisticsEpoch;
import java.util.List;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.search.DisjunctionMaxQuery;
import org.apache.lucene.search.Query;
import org.jspecify.annotations.Nullable;

/**
 * Searches several shards in one pass, but {@link QueryCompiler} compiles each query once for each
 * shard, with that shard's term expansions. One thread owns an instance.
 */
public final class PerShardSearcher extends DeterministicSearcher {
  private final List<CompileContext> shards;
  private final MemoryReservation memory;

  /** {@code reader} is the union of the readers that the searchers of {@code shards} have. */
  public PerShardSearcher(
      IndexReader reader,
      @Nullable StatisticsEpoch epoch,
      List<CompileContext> shards,
      MemoryReservation memory) {
    super(reader, epoch);
    this.shards = shards;
    this.memory = memory;
  }

  /** A document matches only the query of its own shard, so the maximum is that query's score. */
  Query compilePerShard(String level, Function<QueryCompiler, Query> compilation) {
    return new DisjunctionMaxQuery(
        shards.stream().map(shard -> compileShard(shard.withLevel(level), compilation)).toList(),
        0);
  }

  private Query compileShard(CompileContext shard, Function<QueryCompiler, Query> compilation) {
    return ShardQuery.compileQuery(
        shard.searcher(), () -> compilation.apply(new QueryCompiler(shard)), memory);
  }
}
