package io.cedarline.search.resident;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SetBuilderTest {
  private static final int MAX_DOC = 100_000;

  @Test
  void unionHasEachDocumentOnceAtEveryDensity() {
    Random random = new Random(1);
    for (int size = 1; size < MAX_DOC / 2; size *= 3) {
      SetBuilder builder = new SetBuilder(MAX_DOC);
      BitSet expected = new BitSet();
      for (int i = 0; i < 5; i++) {
        int[] documents =
            random.ints(size, MAX_DOC - 2 * size, MAX_DOC).sorted().distinct().toArray();
        Arrays.stream(documents).forEach(expected::set);
        builder.addSet(new DocumentSet(documents, MAX_DOC));
      }
      assertThat(Objects.requireNonNull(builder.build()).toArray())
          .isEqualTo(expected.stream().toArray());
    }
  }
}
