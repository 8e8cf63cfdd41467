package io.cedarline.metadata.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.HashRange;
import io.cedarline.common.id.ShardId;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WriteRatesTest {
  private static final ShardId SHARD = new ShardId(new UUID(0, 1), HashRange.ALL);

  private static List<Integer> computeWeights(int... windowRates) {
    WriteRates rates = new WriteRates();
    long sequence = 1_000_000_000;
    rates.recordSequence(SHARD, sequence, 0);
    List<Integer> weights = new ArrayList<>();
    for (int rate : windowRates) {
      sequence += rate * WriteRates.WINDOW.toSeconds();
      rates.recordSequence(SHARD, sequence, (weights.size() + 1) * WriteRates.WINDOW.toNanos());
      weights.add(rates.getWeight(SHARD));
    }
    return weights;
  }

  @Test
  void onlyALargeChangeInTwoConsecutiveWindowsCounts() {
    assertThat(computeWeights(0, 9000, 0, 0)).containsOnly(0);
    assertThat(computeWeights(2000, 2000, 1400, 1400, 3000, 3000, 0, 0))
        .containsExactly(0, 4, 4, 4, 4, 4, 4, 0);
  }
}
