package io.cedarline.shard;

/**
 * The search index of one replica. It maps to JSON.
 *
 * @param documentCount the Lucene documents of its view, which include nested objects
 * @param mergeCount the merges that are running or waiting for their turn
 */
public record SegmentStatus(
    boolean leader, long documentCount, long deletedCount, int segmentCount, int mergeCount) {}
