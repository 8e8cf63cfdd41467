package io.cedarline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.simulation.SimulatedRuntime;
import io.cedarline.common.simulation.SimulatedScheduler;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import io.cedarline.storage.log.RestoreRecord.Evidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every start follows a reboot, so only the fingerprint can show a copy. */
class CopiedDirectoryTest {
  private final Disk disk = new FileSystemDisk();
  @TempDir private Path root;
  private int bootCount;

  private Optional<Evidence> startAfterReboot(String directoryName) {
    try (LogStore store =
        DurableLogStore.open(
            new SimulatedRuntime(new SimulatedScheduler(++bootCount), "n0"),
            disk,
            root.resolve(directoryName),
            new RestartMarker(disk, root.resolve("run" + bootCount + "/marker"), new UUID(0, 0)),
            LogStoreOptions.createMinimal())) {
      return store.findRestoreRecord().map(RestoreRecord::evidence);
    }
  }

  private void copyFiles(String sourceName, String targetName) throws IOException {
    Path target = Files.createDirectories(root.resolve(targetName));
    try (Stream<Path> paths = Files.list(root.resolve(sourceName))) {
      for (Path path : paths.toList()) {
        Files.copy(
            path,
            target.resolve(path.getFileName()),
            StandardCopyOption.COPY_ATTRIBUTES,
            StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  @Test
  void rebootAndRenameAreNoCopy() throws IOException {
    assertThat(startAfterReboot("first")).isEmpty();
    assertThat(startAfterReboot("first")).isEmpty();
    Files.move(root.resolve("first"), root.resolve("renamed"));

    assertThat(startAfterReboot("renamed")).isEmpty();
  }

  /** A restoration that reuses the inode and keeps the modification time changes only ctime. */
  @Test
  void changedInodeIsACopyOnlyWithoutBirthTimes() throws Exception {
    List<String> directoryNames = List.of("with-birth-time", "without-birth-time");
    directoryNames.forEach(name -> assertThat(startAfterReboot(name)).isEmpty());
    Thread.sleep(1100);
    for (String name : directoryNames) {
      for (Path file : disk.list(root.resolve(name))) {
        Files.setPosixFilePermissions(file, Files.getPosixFilePermissions(file));
      }
    }
    Path directory = root.resolve("without-birth-time");
    Files.setLastModifiedTime(directory, (FileTime) Files.getAttribute(directory, "creationTime"));

    assertThat(startAfterReboot("with-birth-time")).isEmpty();
    assertThat(startAfterReboot("without-birth-time")).contains(Evidence.COPIED);
  }

  @Test
  void copyAndRestorationInPlaceAreRecorded() throws IOException {
    startAfterReboot("first");
    copyFiles("first", "copy");
    startAfterReboot("first");
    copyFiles("copy", "first");

    assertThat(startAfterReboot("first")).contains(Evidence.COPIED);
    assertThat(startAfterReboot("copy")).contains(Evidence.COPIED);
    assertThat(startAfterReboot("copy")).as("without a suspect group").isEmpty();
  }
}
