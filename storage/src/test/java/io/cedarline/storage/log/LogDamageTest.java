package io.cedarline.storage.log;

import static io.cedarline.storage.log.LogFixture.DIRECTORY;
import static io.cedarline.storage.log.LogFixture.REPLICA;
import static io.cedarline.storage.log.LogFixture.SEGMENTS;
import static io.cedarline.storage.log.LogFixture.SHARD;
import static io.cedarline.storage.log.LogFixture.WAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.storage.disk.DiskFile;
import io.cedarline.storage.disk.SimulatedCrashError;
import io.cedarline.storage.disk.SimulatedDisk;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Empty, old and damaged disks. */
final class LogDamageTest {
  private final LogFixture fixture = new LogFixture(1);
  private GroupLog log;

  @BeforeEach
  void createGroup() {
    assertThat(fixture.openStore().getDiskStatus()).isEqualTo(DiskStatus.EMPTY);
    log = fixture.createGroup(SHARD);
  }

  private DiskStatus restart() {
    DiskStatus status = fixture.restartProcess().getDiskStatus();
    log = fixture.getGroup(SHARD);
    return status;
  }

  /** Frame 0 creates the group, and each small entry takes one more sector. */
  private void damageFrame(int frameIndex) {
    fixture.disk.flipBit(WAL, ((long) frameIndex * WriteAheadLog.SECTOR_BYTES + 60L) * Byte.SIZE);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "20, false", "20, true"})
  void unreadableUnusedSectorIsOverwritten(long sectorIndex, boolean reboots) {
    fixture.appendEntries(log, 3);
    long offset = sectorIndex * WriteAheadLog.SECTOR_BYTES;
    fixture.disk.failReads(WAL, offset);
    fixture.bootId = reboots ? new UUID(0, 2) : fixture.bootId;

    assertThat(restart()).isEqualTo(reboots ? DiskStatus.SUSPECT : DiskStatus.CURRENT);

    assertThat(log.getLastIndex()).isEqualTo(3);
    try (DiskFile file = fixture.disk.open(WAL)) {
      assertThat(file.read(offset, 1)).containsExactly(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, false", "2, false", "3, false", "3, true", "4, false", "4, true"})
  void unreadableFramePreventsTheStart(long sectorIndex, boolean reboots) {
    fixture.appendEntries(log, 2);
    fixture.scheduler.awaitResult(LogFixture.submitEntry(log, WriteAheadLog.SECTOR_BYTES));
    long offset = sectorIndex * WriteAheadLog.SECTOR_BYTES;
    fixture.disk.failReads(WAL, offset);
    fixture.bootId = reboots ? new UUID(0, 2) : fixture.bootId;

    assertThatThrownBy(this::restart)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageContainingAll(WAL.toString(), "offset " + offset);

    fixture.disk = fixture.disk.copy();
    restart();
    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  /** The last frame takes every position of a ring of 63 sectors, and wraps at some. */
  @ParameterizedTest
  @CsvSource({"100", "2000"})
  void unreadableFirstSectorPreventsAStartOnlyIfItMayHoldANeededFrame(int lastEntryBytes) {
    List<Integer> refusedCounts = new ArrayList<>();
    for (int entryCount = 20; entryCount < 90; entryCount++) {
      LogFixture node = new LogFixture(1);
      node.openStore();
      GroupLog group = node.createGroup(SHARD);
      node.appendEntries(group, entryCount);
      node.runBackgroundWork();
      node.scheduler.awaitResult(LogFixture.submitEntry(group, lastEntryBytes));
      node.disk.failReads(WAL, 0);
      node.bootId = new UUID(0, 2);
      try {
        node.restartProcess();
      } catch (CorruptDataException _) {
        refusedCounts.add(entryCount);
        node.disk = node.disk.copy();
        node.restartProcess();
      }
      assertThat(node.getGroup(SHARD).getLastIndex()).isEqualTo(entryCount + 1);
    }
    assertThat(refusedCounts).hasSizeBetween(1, 30);
  }

  @Test
  void restartKeepsTheDiskIdAndAnEmptyDiskGetsANewOne() {
    UUID diskId = fixture.store.getDiskId();
    assertThat(restart()).isEqualTo(DiskStatus.CURRENT);
    assertThat(fixture.store.getDiskId()).isEqualTo(diskId);
    assertThat(log.getHardState().suspect()).isFalse();

    fixture.disk = new SimulatedDisk(fixture.scheduler.createRandom());
    assertThat(restart()).isEqualTo(DiskStatus.EMPTY);
    assertThat(fixture.store.getDiskId()).isNotEqualTo(diskId);
  }

  @Test
  void diskThatMissesOneBatchIsSuspectAndTheFlagIsDurable() {
    fixture.appendEntries(log, 3);
    SimulatedDisk backup = fixture.disk.copy();
    fixture.appendEntries(log, 1);

    fixture.disk = backup;
    assertThat(restart()).isEqualTo(DiskStatus.SUSPECT);
    assertThat(restart()).isEqualTo(DiskStatus.CURRENT);
    assertThat(log.getHardState().suspect()).isTrue();
    assertThat(log.getLastIndex()).isEqualTo(3);
  }

  @Test
  void diskIsSuspectIfItsMarkerIsFromAnotherBoot() {
    fixture.bootId = new UUID(0, 2);

    assertThat(restart()).isEqualTo(DiskStatus.SUSPECT);
  }

  @Test
  void diskOfAnEarlierIncarnationIsSuspectEvenIfItHasMoreBatches() {
    SimulatedDisk early = fixture.disk.copy();
    fixture.appendEntries(log, 5);
    SimulatedDisk late = fixture.disk;
    fixture.disk = early;
    restart();
    fixture.appendEntries(log, 1);

    fixture.disk = late;
    assertThat(restart()).isEqualTo(DiskStatus.SUSPECT);
  }

  @Test
  void crashAtAnyStepOfRecoveryLeavesAnOldDiskSuspect() {
    SimulatedDisk backup = fixture.disk.copy();
    fixture.appendEntries(log, 1);
    fixture.killProcess();
    SimulatedDisk marker = fixture.markerDisk;

    for (int crashPoint = 0; crashPoint < 20; crashPoint++) {
      fixture.disk = backup.copy();
      fixture.markerDisk = marker.copy();
      fixture.disk.crashAfterOperations(crashPoint);
      try {
        fixture.openStore();
      } catch (SimulatedCrashError _) {
        fixture.disk.losePower();
      }
      restart();
      assertThat(log.getHardState().suspect()).isTrue();
    }
  }

  @Test
  void damagedLastFrameIsATornTailOnlyIfTheMarkerIsBehindIt() {
    fixture.appendEntries(log, 2);
    SimulatedDisk markerBefore = fixture.markerDisk.copy();
    fixture.appendEntries(log, 1);
    damageFrame(3);
    SimulatedDisk damaged = fixture.disk.copy();

    assertThat(restart()).isEqualTo(DiskStatus.SUSPECT);

    fixture.disk = damaged;
    fixture.markerDisk = markerBefore;
    assertThat(restart()).isEqualTo(DiskStatus.CURRENT);
    assertThat(log.isCorrupt()).isFalse();
    assertThat(log.getLastIndex()).isEqualTo(2);
  }

  @Test
  void damageBeforeAValidFrameMakesGroupsCorruptUntilTheyAreDeleted() {
    fixture.appendEntries(log, 3);
    damageFrame(2);

    restart();
    restart();

    assertThat(log.isCorrupt()).isTrue();
    assertThat(log.getReplicaId()).isEqualTo(REPLICA);
    assertThatThrownBy(() -> log.readEntries(1, 1, 1)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> LogFixture.submitEntry(log, 1)).hasMessageContaining("corrupt");
    fixture.store.deleteGroup(SHARD);
    assertThat(fixture.createGroup(SHARD).isCorrupt()).isFalse();
  }

  @Test
  void missingSegmentCorruptsOnlyItsGroup() {
    fixture.appendEntries(log, 40);
    ShardId otherShard = LogFixture.createShard(2);
    fixture.appendEntries(fixture.createGroup(otherShard), 40);
    fixture.disk.delete(fixture.disk.list(SEGMENTS).getFirst());

    assertThatThrownBy(() -> log.readEntries(1, 1, 1)).isInstanceOf(CorruptDataException.class);
    restart();
    assertThat(log.isCorrupt()).isTrue();
    assertThat(GroupModel.read(fixture.getGroup(otherShard)).entries()).hasSize(40);
  }

  @Test
  void missingManifestIsNotTakenForAnEmptyDisk() {
    fixture.disk.delete(DIRECTORY.resolve("manifest"));

    assertThatThrownBy(this::restart).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void flippedBitIsHarmlessOrDetected() {
    fixture.appendEntries(log, 100);
    GroupModel expected = GroupModel.read(log);
    fixture.killProcess();
    SimulatedDisk intact = fixture.disk;
    SimulatedDisk marker = fixture.markerDisk;
    intact.delete(DIRECTORY.resolve("reserve"));
    List<Path> files = intact.listAllFiles();
    RandomGenerator random = fixture.scheduler.createRandom();
    Set<String> outcomes = new TreeSet<>();

    for (int trial = 0; trial < 3000; trial++) {
      fixture.disk = intact.copy();
      fixture.markerDisk = marker.copy();
      Path file = random.nextBoolean() ? WAL : files.get(random.nextInt(files.size()));
      fixture.disk.flipBit(file, random.nextLong(fixture.disk.getFileSize(file) * Byte.SIZE));
      outcomes.add(classifyRecovery(expected));
    }

    assertThat(outcomes).containsExactly("corrupt", "intact", "suspect", "unreadable");
  }

  private String classifyRecovery(GroupModel expected) {
    DiskStatus status = restart();
    if (log.isCorrupt()) {
      return "corrupt";
    }
    GroupModel actual;
    try {
      actual = GroupModel.read(log);
    } catch (CorruptDataException _) {
      return "unreadable";
    }
    if (status == DiskStatus.SUSPECT) {
      assertThat(actual).isEqualTo(expected.replaceSuffix(99, List.of()).markSuspect());
      return "suspect";
    }
    assertThat(actual).isEqualTo(expected);
    return "intact";
  }

  @Test
  void damagedCopyIsNeitherExportedNorInstalled() {
    fixture.appendEntries(log, 100);
    Path directory = Path.of("/data/export");
    fixture.scheduler.awaitResult(log.export(100, directory));
    // The first file is a hard link, so this damages both the log and its export.
    fixture.disk.flipBit(fixture.disk.list(directory).getFirst(), 100);

    for (CompletableFuture<?> copy :
        List.of(
            log.export(100, Path.of("/data/second")),
            fixture.store.installGroup(SHARD, REPLICA, HardState.INITIAL, directory))) {
      assertThatThrownBy(() -> fixture.scheduler.awaitResult(copy))
          .hasCauseInstanceOf(CorruptDataException.class);
    }
    fixture.appendEntries(log, 1);
  }
}
