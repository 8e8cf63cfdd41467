package io.cedarline.search.resident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(ints = {255, 256, 65_535, 65_536})
  void bulkReadsKeepTheHighestCodeOfEachWidth(int maxCode) {
    // The first list is longer than the bytes that one copy takes.
    int[] codes = IntStream.range(0, 22).map(i -> i % 2 == 0 ? maxCode : 7).toArray();
    PackedArray array = PackedArray.copyOf(codes, codes.length, PackedArray.alignToBytes(maxCode));
    long[] elements = new long[2];
    int[] elementCounts = new int[maxCode + 1];
    int[] listCounts = new int[maxCode + 1];

    array.copyElements(new int[] {1, 2, 3}).readElements(new int[] {0, 1, 2}, 1, 2, elements);
    array.countElements(new int[] {0, 1, 20}, 3, elementCounts);
    array.countLists(new int[] {0, 20, 21, 22}, new int[] {0, 1}, 2, listCounts);

    assertThat(elements).containsExactly(maxCode, 7);
    assertThat(new int[] {elementCounts[maxCode], elementCounts[7]}).containsExactly(2, 1);
    assertThat(new int[] {listCounts[maxCode], listCounts[7]}).containsExactly(11, 10);
  }
}
