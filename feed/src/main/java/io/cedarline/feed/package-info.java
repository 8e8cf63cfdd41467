/**
 * The change feed: each shard's committed log, filtered by a consumer's origins and by hash range.
 * This package holds what push and pull delivery share; docs/feed.md explains the guarantees.
 */
package io.cedarline.feed;
