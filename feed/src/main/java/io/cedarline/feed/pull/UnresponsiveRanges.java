package io.cedarline.feed.pull;

import io.cedarline.common.id.ShardId;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The ranges whose last read from this node failed or was late, so that a shard that is down slows
 * one read rather than each. The feed loop owns the state.
 */
final class UnresponsiveRanges {
  private static final int MAX_RANGE_COUNT = 4096;

  private final SequencedSet<ShardId> ranges = new LinkedHashSet<>();

  void add(ShardId range) {
    ranges.addLast(range);
    if (ranges.size() > MAX_RANGE_COUNT) {
      ranges.removeFirst();
    }
  }

  void remove(ShardId range) {
    ranges.remove(range);
  }

  boolean contains(ShardId range) {
    return ranges.contains(range);
  }
}
