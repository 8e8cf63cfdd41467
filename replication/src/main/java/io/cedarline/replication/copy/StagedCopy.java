package io.cedarline.replication.copy;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.replication.copy.CopyManifest.FileEntry;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;

/** The files of one copy on its target. Methods that use the disk block; one thread at a time. */
public final class StagedCopy {
  private final Disk disk;
  private final Path groupDirectory;
  private final Path directory;
  private final CopyManifest manifest;

  /** {@code groupDirectory} has one subdirectory, named after the session. */
  StagedCopy(Disk disk, Path groupDirectory, CopyManifest manifest) {
    this.disk = disk;
    this.groupDirectory = groupDirectory;
    this.manifest = manifest;
    directory = groupDirectory.resolve(Long.toHexString(manifest.sessionId()));
  }

  public CopyManifest getManifest() {
    return manifest;
  }

  public Path getStateDirectory() {
    return directory.resolve(CopyManifest.STATE_DIRECTORY);
  }

  public Path getLogDirectory() {
    return directory.resolve(CopyManifest.LOG_DIRECTORY);
  }

  /** Drops the files of any other session, and returns the number of bytes still to download. */
  long prepareDirectories() {
    if (!disk.exists(directory)) {
      deleteFiles();
    }
    disk.createDirectories(getStateDirectory());
    disk.createDirectories(getLogDirectory());
    long stagedByteCount =
        manifest.files().stream()
            .map(this::resolvePath)
            .filter(disk::exists)
            .mapToLong(disk::getFileSize)
            .sum();
    return manifest.getTotalByteCount() - stagedByteCount;
  }

  /** Returns the offset at which the download of a file continues. */
  long prepareFile(FileEntry entry) {
    Path path = resolvePath(entry);
    if (!disk.exists(path)) {
      disk.createDirectories(Objects.requireNonNull(path.getParent()));
      disk.create(path).close();
    }
    return disk.getFileSize(path);
  }

  void writeChunk(FileEntry entry, long offset, byte[] chunk) {
    try (DiskFile file = disk.open(resolvePath(entry))) {
      file.write(offset, ByteBuffer.wrap(chunk));
      // Dirty pages must not accumulate, or their write-back would delay the log's fsync.
      file.force();
    }
  }

  /** Makes a complete file durable, or deletes it and throws if its checksum is wrong. */
  void finishFile(FileEntry entry) {
    Path path = resolvePath(entry);
    if (CopyProtocol.computeChecksum(disk, path) != entry.checksum()) {
      disk.delete(path);
      throw new CorruptDataException("checksum mismatch in the copied file [" + path + "]");
    }
    try (DiskFile file = disk.open(path)) {
      file.force();
    }
    disk.syncDirectory(Objects.requireNonNull(path.getParent()));
  }

  void deleteFiles() {
    disk.deleteRecursively(groupDirectory);
  }

  private Path resolvePath(FileEntry entry) {
    return directory.resolve(entry.name());
  }
}
