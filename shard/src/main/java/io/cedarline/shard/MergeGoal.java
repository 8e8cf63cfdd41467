package io.cedarline.shard;

import org.jspecify.annotations.Nullable;

/**
 * What a forced merge does besides waiting for the merges that are running. It maps to JSON.
 *
 * @param maxSegmentCount the number of segments to merge down to, or null
 * @param dropsDeletedDocuments whether to rewrite every segment that has deleted documents
 */
public record MergeGoal(@Nullable Integer maxSegmentCount, boolean dropsDeletedDocuments) {}
