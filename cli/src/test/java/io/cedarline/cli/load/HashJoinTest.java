package io.cedarline.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.carrotsearch.hppc.BitSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashJoinTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void pairsEachDocumentWithTheFirstUnpairedRowOfItsHash(int partitionCount) throws IOException {
    Random random = new Random(partitionCount);
    long[] rowHashes = random.longs(20_000, -5000, 5000).toArray();
    long[] documentHashes = random.longs(4000, -5000, 5000).toArray();
    BitSet lines = new BitSet();
    BitSet documents = new BitSet();
    random.longs(2000, 0, rowHashes.length).forEach(lines::set);
    random.longs(400, 0, documentHashes.length).forEach(documents::set);
    BitSet expectedLines = (BitSet) lines.clone();
    BitSet expectedDocuments = (BitSet) documents.clone();
    for (int document = 0; document < documentHashes.length; document++) {
      for (int line = 0; line < rowHashes.length && !expectedDocuments.get(document); line++) {
        if (rowHashes[line] == documentHashes[document] && !expectedLines.get(line)) {
          expectedLines.set(line);
          expectedDocuments.set(document);
        }
      }
    }
    try (HashJoin join = new HashJoin(directory, partitionCount)) {
      for (int line = 0; line < rowHashes.length; line++) {
        join.addRow(rowHashes[line], line);
      }
      for (int document = 0; document < documentHashes.length; document++) {
        join.addDocument(documentHashes[document], document);
      }
      join.addPairs(lines, documents);
    }
    assertThat(lines).isEqualTo(expectedLines);
    assertThat(documents).isEqualTo(expectedDocuments);
    assertThat(directory).isEmptyDirectory();
  }
}
