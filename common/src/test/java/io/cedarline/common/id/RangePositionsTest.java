package io.cedarline.common.id;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.codec.Codec;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class RangePositionsTest {
  private static final int HASH_COUNT = 32;

  @Property(seed = "1", tries = 300)
  void mergingEqualsAMaximumPerHash(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    long[] expected = new long[HASH_COUNT];
    Arrays.fill(expected, -1);
    RangePositions positions = RangePositions.EMPTY;
    for (int i = 0; i < 6; i++) {
      int start = random.nextInt(HASH_COUNT);
      int end = random.nextInt(start + 1, HASH_COUNT + 1);
      long position = random.nextInt(4);
      positions = positions.mergeByMaximum(RangePositions.of(new HashRange(start, end), position));
      for (int hash = start; hash < end; hash++) {
        expected[hash] = Math.max(expected[hash], position);
      }
    }
    HashRange window = new HashRange(8, 24);
    for (int hash = 0; hash < HASH_COUNT; hash++) {
      assertThat(positions.findPosition(hash).orElse(-1)).isEqualTo(expected[hash]);
      assertThat(positions.restrictTo(window).findPosition(hash).orElse(-1))
          .isEqualTo(window.contains(hash) ? expected[hash] : -1);
    }
    assertThat(positions.covers(window))
        .isEqualTo(Arrays.stream(expected, 8, 24).allMatch(position -> position >= 0));
    Codec<RangePositions> codec = new Codec<>(RangePositions::write, RangePositions::read);
    assertThat(codec.decode(codec.encode(positions))).isEqualTo(positions);
  }
}
