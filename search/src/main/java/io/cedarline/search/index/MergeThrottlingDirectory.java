package io.cedarline.search.index;

import java.io.IOException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MergeInfo;
import org.apache.lucene.store.RateLimitedIndexOutput;
import org.apache.lucene.store.RateLimiter;

/**
 * Limits the write rate of large merges with a limiter that all indices of a node share, because a
 * reshard makes every one of them rewrite its segments at once, on the disk that holds the log.
 */
final class MergeThrottlingDirectory extends FilterDirectory {
  /** Small merges keep the segment count low, and must not wait behind large ones. */
  private static final long MIN_THROTTLED_BYTES = 32 << 20;

  private final RateLimiter limiter;

  MergeThrottlingDirectory(Directory directory, RateLimiter limiter) {
    super(directory);
    this.limiter = limiter;
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) throws IOException {
    IndexOutput output = in.createOutput(name, context);
    MergeInfo merge = context.mergeInfo();
    return merge != null && merge.estimatedMergeBytes() >= MIN_THROTTLED_BYTES
        ? new RateLimitedIndexOutput(limiter, output)
        : output;
  }
}
