package io.cedarline.metadata.placement;

import io.cedarline.common.id.ShardId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The sustained write rate of each shard, from the sequence numbers that its leader reports. A move
 * costs a copy, so neither a burst nor a small change counts. One thread owns an instance.
 */
final class WriteRates {
  static final Duration WINDOW = Duration.ofMinutes(5);

  /** These cost a replica about as much CPU time as the searches of a million documents. */
  private static final int WRITES_PER_SECOND_PER_WEIGHT = 500;

  private static final int MIN_CHANGE_FACTOR = 2;

  private record Sample(long nanoTime, long sequence, double windowRate, double sustainedRate) {}

  private final Map<ShardId, Sample> samples = new HashMap<>();

  void recordSequence(ShardId shardId, long sequence, long nanoTime) {
    Sample last = samples.computeIfAbsent(shardId, _ -> new Sample(nanoTime, sequence, 0, 0));
    long elapsedNanos = nanoTime - last.nanoTime;
    if (elapsedNanos < WINDOW.toNanos()) {
      return;
    }
    double rate = Math.max(0, sequence - last.sequence) * 1e9 / elapsedNanos;
    // It differs from the sustained rate only if two consecutive windows are on the same side of
    // that.
    double candidate =
        Math.clamp(
            last.sustainedRate, Math.min(rate, last.windowRate), Math.max(rate, last.windowRate));
    boolean hasChanged =
        Math.max(candidate, last.sustainedRate)
            > MIN_CHANGE_FACTOR * Math.min(candidate, last.sustainedRate);
    samples.put(
        shardId, new Sample(nanoTime, sequence, rate, hasChanged ? candidate : last.sustainedRate));
  }

  void retainShards(Set<ShardId> shardIds) {
    samples.keySet().retainAll(shardIds);
  }

  /** Returns what the shard's writes add to {@link ReplicaSize#getWeight}. */
  int getWeight(ShardId shardId) {
    Sample sample = samples.get(shardId);
    return sample == null ? 0 : (int) (sample.sustainedRate / WRITES_PER_SECOND_PER_WEIGHT);
  }
}
