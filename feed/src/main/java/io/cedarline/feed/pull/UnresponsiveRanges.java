package io.cedarline.feed.pull;

import io.cedarline.common.id.ShardId;
import io.cedarline.common.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * The shards whose last read from this node failed or was late, so that a shard that is down slows
 * one read rather than each. One that then answers counts as slow for a limited time. The feed loop
 * owns the state.
 */
final class UnresponsiveRanges {
  private static final int MAX_RANGE_COUNT = 4096;
  private static final Duration SLOW_DURATION = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final SequencedSet<ShardId> ranges = new LinkedHashSet<>();
  private final Set<ShardId> slowRanges = new HashSet<>();

  UnresponsiveRanges(EventLoop loop) {
    this.loop = loop;
  }

  void add(ShardId range) {
    ranges.addLast(range);
    if (ranges.size() > MAX_RANGE_COUNT) {
      ranges.removeFirst();
    }
  }

  void remove(ShardId range) {
    if (ranges.remove(range) && slowRanges.add(range)) {
      loop.schedule(SLOW_DURATION, () -> slowRanges.remove(range));
    }
  }

  boolean contains(ShardId range) {
    return ranges.contains(range);
  }

  boolean isSlow(ShardId range) {
    return slowRanges.contains(range) && !ranges.contains(range);
  }
}
