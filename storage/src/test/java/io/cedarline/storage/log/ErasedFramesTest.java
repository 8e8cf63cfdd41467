package io.cedarline.storage.log;

import static io.cedarline.storage.log.WriteAheadLog.SECTOR_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.log.RestoreRecord.Evidence;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reboot follows each change of the file, so no restart marker shows the loss. */
class ErasedFramesTest {
  private final LogFixture fixture = new LogFixture(1);

  /** Each frame has one sector, and the group's creation is the first. */
  private void logFramesAndKill(int frameCount) {
    fixture.openStore();
    fixture.appendEntries(fixture.createGroup(LogFixture.SHARD), frameCount - 1);
    fixture.killProcess();
  }

  private void writeBytes(long offset, byte[] bytes) {
    try (DiskFile file = fixture.disk.open(LogFixture.WAL)) {
      file.write(offset, ByteBuffer.wrap(bytes));
    }
  }

  private Optional<Evidence> startAfterReboot() {
    fixture.killProcess();
    fixture.markerDisk.delete(LogFixture.MARKER);
    fixture.bootId = new UUID(0, fixture.bootId.getLeastSignificantBits() + 1);
    return fixture.openStore().findRestoreRecord().map(RestoreRecord::evidence);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 32, 0, true",
    "0, 32, -1, true",
    "4, 1, 0, true",
    "2, 62, 0, true",
    "6, 8, 0, false"
  })
  void blankSectorsCountOnlyIfTheyMayHaveHeldTheNextFrame(
      int firstSector, int sectorCount, byte value, boolean expectsEvidence) {
    logFramesAndKill(5);
    byte[] bytes = new byte[sectorCount * SECTOR_BYTES];
    Arrays.fill(bytes, value);

    writeBytes((long) firstSector * SECTOR_BYTES, bytes);

    assertThat(startAfterReboot())
        .isEqualTo(expectsEvidence ? Optional.of(Evidence.ROLLED_BACK) : Optional.empty());
  }

  @Test
  void truncationWithinTheFramesIsEvidence() {
    logFramesAndKill(5);
    try (DiskFile file = fixture.disk.open(LogFixture.WAL)) {
      file.truncate(3 * SECTOR_BYTES);
    }

    assertThat(startAfterReboot()).contains(Evidence.ROLLED_BACK);
  }

  @Test
  void rebootAtAnyPositionOfTheRingIsNoEvidence() {
    for (int frameCount = 1; frameCount < 150; frameCount += 7) {
      assertThat(startAfterReboot()).isEmpty();
      GroupLog log = fixture.createGroup(LogFixture.createShard(frameCount));
      fixture.appendEntries(log, frameCount);
    }
  }

  @Test
  void unfilledFileOfAnEarlierReleaseIsFilledAtItsFirstStart() {
    logFramesAndKill(5);
    long size = fixture.options.walBytes();
    for (long sector = 1; sector <= 5; sector++) {
      writeBytes(sector * SECTOR_BYTES - 1, new byte[1]);
    }
    writeBytes(5 * SECTOR_BYTES, new byte[(int) size - 5 * SECTOR_BYTES]);
    writeBytes(size - SECTOR_BYTES, WriteAheadLog.encodeStaleFrame(0));

    assertThat(startAfterReboot()).isEmpty();

    fixture.appendEntries(fixture.getGroup(LogFixture.SHARD), 10);
    fixture.killProcess();
    writeBytes(9 * SECTOR_BYTES, new byte[SECTOR_BYTES]);
    assertThat(startAfterReboot()).contains(Evidence.ROLLED_BACK);
  }
}
