package io.cedarline.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.carrotsearch.hppc.BitSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RejectedRowFileTest {
  @TempDir Path directory;

  private static List<Rejection> createRejections(String text) {
    return List.of(new Rejection(0, () -> text, 1, "invalid"));
  }

  @Test
  void discardsRowsThatNoCheckpointCovers() throws IOException {
    RejectedRowFile file = new RejectedRowFile(directory, new UUID(0, 1), "csv");
    long length = file.appendRows(0, createRejections("ä\n"));
    file.appendRows(length, createRejections("before a crash\n"));
    length = file.appendRows(length, createRejections("b\n"));
    file.appendRows(length, createRejections("before another crash\n"));
    file.finishFile(length, "name\n", UTF_8, _ -> new BitSet());
    assertThat(file.getPath()).content(UTF_8).isEqualTo("name\nä\nb\n");
  }

  @Test
  void omitsSelectedRowsAndKeepsThoseOfAnEarlierRelease() throws IOException {
    UUID loadId = new UUID(0, 1);
    Files.writeString(directory.resolve(loadId + ".partial"), "a\n");
    RejectedRowFile file = new RejectedRowFile(directory, loadId, "csv");
    file.appendRows(2, createRejections("before a crash\n"));
    long length =
        file.appendRows(
            2,
            List.of(
                new Rejection(4, () -> "ä\n", 5, "invalid"),
                new Rejection(6, () -> "c\n", 7, "invalid")));
    file.finishFile(
        length,
        "name\n",
        UTF_8,
        rows -> {
          assertThat(rows.asLongLookupContainer().toArray()).containsExactly(4, 6);
          rows.clear(6L);
          return rows;
        });
    assertThat(file.getPath()).content(UTF_8).isEqualTo("name\na\nc\n");
  }

  @Test
  void refusesToContinueWithoutItsEarlierRows() {
    RejectedRowFile file = new RejectedRowFile(directory, new UUID(0, 1), "csv");
    assertThatIOException()
        .isThrownBy(() -> file.appendRows(2, createRejections("b\n")))
        .withMessageContaining("has lost rejected rows");
  }
}
