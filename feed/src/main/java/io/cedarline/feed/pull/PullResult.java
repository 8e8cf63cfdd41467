package io.cedarline.feed.pull;

import io.cedarline.common.id.HashRange;
import java.util.List;

/**
 * The answer to a {@link PullRequest}.
 *
 * @param events UTF-8 JSON objects, in commit order per document
 * @param unavailableRanges ranges whose shard did not answer in time; the cursor has not moved
 *     there
 * @param caughtUp whether the cursor has passed every write that was saved before the read began,
 *     and the whole snapshot
 */
public record PullResult(
    List<byte[]> events, String cursor, List<HashRange> unavailableRanges, boolean caughtUp) {}
