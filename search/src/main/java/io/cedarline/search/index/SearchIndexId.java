package io.cedarline.search.index;

import io.cedarline.common.id.ShardId;

/** Names the search index of one shard and one generation of its mappings. */
public record SearchIndexId(ShardId shardId, int generation) implements Comparable<SearchIndexId> {
  /** Parses the output of {@link #toString}. */
  static SearchIndexId parse(String text) {
    int separator = text.lastIndexOf('_');
    return new SearchIndexId(
        ShardId.parse(text.substring(0, separator)),
        Integer.parseInt(text.substring(separator + 1)));
  }

  @Override
  public int compareTo(SearchIndexId other) {
    int order = shardId.compareTo(other.shardId);
    return order != 0 ? order : Integer.compare(generation, other.generation);
  }

  /** Returns a form that is safe in file names. */
  @Override
  public String toString() {
    return shardId + "_" + generation;
  }
}
