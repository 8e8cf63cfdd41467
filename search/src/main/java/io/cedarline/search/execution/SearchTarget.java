package io.cedarline.search.execution;

import io.cedarline.common.id.HashRange;
import io.cedarline.search.index.ShardReader;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/**
 * One shard's documents in a search. The caller keeps {@code reader} open during the search.
 *
 * @param range the routing hashes that the target answers for
 * @param filter the routing hashes to search, or null for all of the reader's documents
 * @param sourceReader returns the source of the document with an id, for {@code top_hits}
 */
public record SearchTarget(
    IndexReader reader,
    HashRange range,
    @Nullable HashRange filter,
    Function<String, byte[]> sourceReader) {
  /** Creates a target for searches that read no source while they run. */
  public SearchTarget(IndexReader reader, @Nullable HashRange filter) {
    this(
        reader,
        filter == null ? HashRange.ALL : filter,
        filter,
        id -> {
          throw new IllegalStateException("the target has no source of [" + id + "]");
        });
  }

  ShardReader toShardReader() {
    return new ShardReader(reader, filter);
  }
}
