package io.cedarline.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cedarline.common.codec.Codec;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Checks that the simulated disk really produces the faults that crash tests rely on. */
final class SimulatedDiskTest {
  private static final Path FILE = Path.of("/data/file");

  private static Set<String> collectOutcomes(Function<SimulatedDisk, String> scenario) {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(seed));
      disk.createDirectories(FILE.getParent());
      outcomes.add(scenario.apply(disk));
    }
    return outcomes;
  }

  /** Returns a durable file of two sectors of zeros, overwritten with ones but not synced. */
  private static DiskFile overwriteFile(SimulatedDisk disk) {
    DiskFile file = disk.create(FILE);
    file.preallocate(1024);
    file.force();
    disk.syncDirectory(FILE.getParent());
    byte[] ones = new byte[1024];
    Arrays.fill(ones, (byte) 1);
    file.write(0, ByteBuffer.wrap(ones));
    return file;
  }

  private static String readAfterPowerLoss(SimulatedDisk disk) {
    disk.losePower();
    if (!disk.exists(FILE)) {
      return "missing";
    }
    byte[] bytes = disk.open(FILE).read(0, 1024);
    return bytes[0] + "," + bytes[1023];
  }

  @Test
  void powerLossKeepsAnySubsetOfUnsyncedSectors() {
    assertThat(
            collectOutcomes(
                disk -> {
                  overwriteFile(disk);
                  return readAfterPowerLoss(disk);
                }))
        .containsExactly("0,0", "0,1", "1,0", "1,1");
  }

  @Test
  void unsyncedDeletionMayBeUndone() {
    assertThat(
            collectOutcomes(
                disk -> {
                  overwriteFile(disk).force();
                  disk.delete(FILE);
                  return readAfterPowerLoss(disk);
                }))
        .containsExactly("1,1", "missing");
  }

  @Test
  void repeatedSyncAfterAFailureSavesNothing() {
    assertThat(
            collectOutcomes(
                disk -> {
                  DiskFile file = overwriteFile(disk);
                  disk.failNextForce();
                  assertThatThrownBy(file::force).isInstanceOf(UncheckedIOException.class);
                  file.force();
                  return readAfterPowerLoss(disk);
                }))
        .containsExactly("0,0");
  }

  @Test
  void atomicFileHoldsTheOldOrTheNewValueAfterAnyCrash() {
    Set<String> outcomes = new TreeSet<>();
    for (int crashPoint = 0; crashPoint < 6; crashPoint++) {
      int operationCount = crashPoint;
      outcomes.addAll(
          collectOutcomes(
              disk -> {
                AtomicFile<String> file =
                    new AtomicFile<>(disk, FILE, 1, Codec.ofJson(String.class));
                file.write("old");
                disk.crashAfterOperations(operationCount);
                assertThatThrownBy(() -> file.write("new")).isInstanceOf(SimulatedCrashError.class);
                disk.losePower();
                return file.read();
              }));
    }
    assertThat(outcomes).containsExactly("new", "old");
  }
}
