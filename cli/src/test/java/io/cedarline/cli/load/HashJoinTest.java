package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.BitSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashJoinTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void findsTheLinesWithAHashOfSomeDocument(int partitionCount) throws IOException {
    Random random = new Random(partitionCount);
    Set<Long> documentHashes = random.longs(2000, -5000, 5000).boxed().collect(Collectors.toSet());
    BitSet expected = new BitSet();
    try (HashJoin join = new HashJoin(directory, partitionCount)) {
      for (long i = 0; i < 20_000; i++) {
        long hash = random.nextLong(-5000, 5000);
        join.addRow(hash, i / 2);
        if (documentHashes.contains(hash)) {
          expected.set(i / 2);
        }
      }
      for (long hash : documentHashes) {
        join.addDocument(hash);
      }
      assertThat(join.findMatchingLines()).isEqualTo(expected);
    }
    assertThat(directory).isEmptyDirectory();
  }
}
