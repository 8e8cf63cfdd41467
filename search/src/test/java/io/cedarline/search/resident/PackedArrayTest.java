package io.cedarline.search.resident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedArrayTest {
  @Test
  void keepsElementsOfEveryWidth() {
    Random random = new Random(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      long maxElement = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long[] expected =
          random.longs(random.nextInt(64, 200)).map(bits -> bits & maxElement).toArray();
      PackedArray.Builder builder = new PackedArray.Builder(expected.length, maxElement);
      Arrays.stream(expected).forEach(builder::add);

      PackedArray array = builder.build();

      assertThat(IntStream.range(0, expected.length).mapToLong(array::get).toArray())
          .as("width %d", width)
          .isEqualTo(expected);
      assertThat(array.get(expected.length)).isZero();
    }
  }
}
