package io.cedarline.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.log.RestartMarker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Locates a node's restart marker, which must outlive the process but not the machine's boot. */
final class RuntimeDirectory {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");
  private static final Set<String> MEMORY_FILE_SYSTEMS = Set.of("tmpfs", "ramfs");

  private RuntimeDirectory() {}

  /**
   * Returns the marker of the node's data directory. The name depends on the path alone, so that an
   * old copy that is restored to the same path meets the marker of the newer data.
   */
  static RestartMarker prepareMarker(Disk disk, @Nullable Path runtimeDirectory, Path dataDirectory)
      throws IOException {
    Path directory =
        runtimeDirectory == null ? prepareDefault() : runtimeDirectory.toAbsolutePath();
    String fileSystem = Files.getFileStore(Files.createDirectories(directory)).type();
    if (!MEMORY_FILE_SYSTEMS.contains(fileSystem)) {
      throw new IOException(
          "[runtime-directory] must be in memory (tmpfs or ramfs), such as under /dev/shm or /run, but [%s] is on [%s]"
              .formatted(directory, fileSystem));
    }
    Path file = directory.resolve(computeDigest(dataDirectory.toString()) + ".marker");
    Files.write(file, new byte[0], StandardOpenOption.CREATE);
    return new RestartMarker(disk, file, computeScope(file), RuntimeDirectory::computeScope);
  }

  /** Within one boot, a file that replaces another has another inode. */
  private static UUID computeScope(Path file) {
    try {
      return computeDigest(Files.readString(BOOT_ID_FILE) + Files.getAttribute(file, "unix:ino"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static UUID computeDigest(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
  }

  private static Path prepareDefault() throws IOException {
    Path probe = Files.createTempFile(SHARED_MEMORY, "cedarline-", ".probe");
    Object userId = Files.getAttribute(probe, "unix:uid");
    Files.delete(probe);
    Path directory = SHARED_MEMORY.resolve("cedarline-" + userId);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // Every user can create entries in the parent.
    if (!userId.equals(Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS))) {
      throw new IOException(
          "[" + directory + "] belongs to another user; remove it or set [runtime-directory]");
    }
    return directory;
  }
}
