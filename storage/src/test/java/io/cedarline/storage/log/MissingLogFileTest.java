package io.cedarline.storage.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MissingLogFileTest {
  private static final Path STORES = Path.of("/data/stores");

  private final LogFixture fixture = new LogFixture(1);

  private void requireLog() {
    DurableLogStore.requireLogForState(fixture.disk, LogFixture.DIRECTORY, List.of(STORES));
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "wal"})
  void missingFileIsRefusedOnceAStoreExists(String fileName) {
    fixture.openStore();
    fixture.killProcess();
    Path file = LogFixture.DIRECTORY.resolve(fileName);
    fixture.disk.delete(file);
    assertThatCode(this::requireLog).doesNotThrowAnyException();

    fixture.disk.createDirectories(STORES.resolve("shard"));

    assertThatThrownBy(this::requireLog)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("[" + file + "] is missing");
  }

  @Test
  void newFileSystemNeedsNoLog() {
    fixture.disk.createDirectories(STORES.resolve("lost+found"));

    assertThatCode(this::requireLog).doesNotThrowAnyException();
  }
}
