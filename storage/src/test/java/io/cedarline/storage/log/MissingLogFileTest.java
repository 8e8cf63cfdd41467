package io.cedarline.storage.log;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void missingSegmentsDirectoryIsRefused() {
    fixture.openStore();
    fixture.appendEntries(fixture.createGroup(LogFixture.SHARD), 1);
    fixture.restartProcess();
    fixture.killProcess();
    Path segments = LogFixture.DIRECTORY.resolve("segments");
    fixture.disk.list(segments).forEach(fixture.disk::delete);
    fixture.disk.delete(segments);

    assertThatThrownBy(this::requireLog)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("[" + segments + "] is missing");
  }

  private void overwriteWal(long byteCount, int value) {
    byte[] bytes = new byte[(int) byteCount];
    Arrays.fill(bytes, (byte) value);
    try (DiskFile file = fixture.disk.create(LogFixture.WAL)) {
      file.write(0, ByteBuffer.wrap(bytes));
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 0, false", "true, 0, false", "true, 255, false", "true, 0, true"})
  void erasedWalIsRefusedOnceAStoreOrCheckpointExists(
      boolean keepsSize, int value, boolean hasCheckpoint) {
    fixture.openStore();
    fixture.appendEntries(fixture.createGroup(LogFixture.SHARD), 1);
    if (hasCheckpoint) {
      fixture.restartProcess();
    } else {
      fixture.disk.createDirectories(STORES.resolve("shard"));
    }
    fixture.killProcess();
    assertThatCode(this::requireLog).doesNotThrowAnyException();

    overwriteWal(keepsSize ? fixture.options.walBytes() : 0, value);

    assertThatThrownBy(this::requireLog)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContaining("[" + LogFixture.WAL + "] was emptied or overwritten");
  }

  /** A copy installs its store before its log. */
  @Test
  void storeBeforeTheFirstBatchIsAccepted() {
    fixture.openStore();
    fixture.disk.createDirectories(STORES.resolve("shard"));
    fixture.killProcess();

    assertThatCode(this::requireLog).doesNotThrowAnyException();
  }

  @Test
  void crashAfterOverwritingUnreadableSectorsIsAccepted() {
    fixture.openStore();
    fixture.createGroup(LogFixture.SHARD);
    fixture.restartProcess();
    fixture.killProcess();

    WriteAheadLog.overwriteSectors(
        new LogDirectory(fixture.disk, LogFixture.DIRECTORY),
        List.of(0L, fixture.options.walBytes() - 1));

    assertThatCode(this::requireLog).doesNotThrowAnyException();
  }

  @Test
  void unusedWalOfAnEarlierReleaseIsAccepted() {
    fixture.openStore();
    fixture.killProcess();
    overwriteWal(fixture.options.walBytes(), 0);
    fixture.disk.createDirectories(STORES);
    fixture.disk.create(STORES.resolve("librocksdbjni-linux64.so")).close();

    assertThatCode(this::requireLog).doesNotThrowAnyException();
  }

  @Test
  void newFileSystemNeedsNoLog() {
    fixture.disk.createDirectories(STORES.resolve("lost+found"));

    assertThatCode(this::requireLog).doesNotThrowAnyException();
  }
}
