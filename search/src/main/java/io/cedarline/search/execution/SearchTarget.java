package io.cedarline.search.execution;

import io.cedarline.common.id.HashRange;
import org.apache.lucene.index.IndexReader;
import org.jspecify.annotations.Nullable;

/**
 * One shard's documents in a search. The caller keeps {@code reader} open during the search.
 *
 * @param filter the routing hashes to search, or null for all of the reader's documents
 */
public record SearchTarget(IndexReader reader, @Nullable HashRange filter) {}
