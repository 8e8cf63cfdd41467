package io.cedarline.storage.log;

import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.util.List;

/**
 * An empty file in the log directory that is named after its own {@link Disk#findFileId}. The name
 * is wrong in a copy of the directory, and on another machine.
 */
record DirectoryFingerprint(Disk disk, Path directory) {
  private static final String SUFFIX = ".fingerprint";

  /** Returns false if the directory has no fingerprint, as after a run of release 0.2.0. */
  boolean isCopied() {
    return listFiles().stream().anyMatch(file -> !file.equals(computeExpectedPath(file)));
  }

  /** Replaces the file, so that even a restoration in place must create its predecessor anew. */
  void renewFile() {
    if (disk.findFileId(directory).isPresent()) {
      listFiles().forEach(disk::delete);
      Path temporaryPath = directory.resolve("fingerprint.tmp");
      disk.create(temporaryPath).close();
      disk.rename(temporaryPath, computeExpectedPath(temporaryPath));
      disk.syncDirectory(directory);
    }
  }

  private List<Path> listFiles() {
    return disk.list(directory).stream().filter(file -> file.toString().endsWith(SUFFIX)).toList();
  }

  private Path computeExpectedPath(Path file) {
    return directory.resolve(disk.findFileId(file).orElseThrow() + SUFFIX);
  }
}
