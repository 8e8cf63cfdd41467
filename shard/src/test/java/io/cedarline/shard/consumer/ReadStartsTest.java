package io.cedarline.shard.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.RangePositions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ReadStartsTest {
  @Test
  void recordedStartIsExactOrAnEvictedLowerBoundAtAnyMixOfCapacities() {
    List<HashRange> slices = HashRange.ALL.divide(200);
    for (int seed = 0; seed < 5; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      ReadStarts starts = ReadStarts.EMPTY;
      Map<Integer, Long> positionsById = new HashMap<>();
      for (long position = 0; position < 400; position++) {
        int id = random.nextInt(1, slices.size());
        int capacity = ReadStarts.MIN_CAPACITY + random.nextInt(2) * (int) position / 8;
        starts = starts.addPositions(id, RangePositions.of(slices.get(id), position), capacity);
        positionsById.putIfAbsent(id, position);
        for (Map.Entry<Integer, Long> recorded : positionsById.entrySet()) {
          long hash = slices.get(recorded.getKey()).start();
          long lowest = starts.isEvicted(recorded.getKey()) ? 0 : recorded.getValue();
          assertThat(starts.findPositions(recorded.getKey()).findPosition(hash).orElseThrow())
              .isBetween(lowest, recorded.getValue());
        }
      }
      assertThat(starts.entries()).hasSizeBetween(100, ReadStarts.MIN_CAPACITY + 50);
    }
  }
}
