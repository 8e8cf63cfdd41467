package io.cedarline.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** Locates a node's restart marker, which must outlive the process but not the machine's boot. */
final class RuntimeDirectory {
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private RuntimeDirectory() {}

  /**
   * Returns the marker of the node's data directory. The name depends on the path alone, so that an
   * old copy that is restored to the same path meets the marker of the newer data.
   */
  static Path prepareMarkerFile(NodeConfig config) throws IOException {
    Path directory =
        config.runtimeDirectory() == null ? prepareDefault() : config.runtimeDirectory();
    UUID pathDigest = UUID.nameUUIDFromBytes(config.dataDirectory().toString().getBytes(UTF_8));
    return directory.toAbsolutePath().resolve(pathDigest + ".marker");
  }

  private static Path prepareDefault() throws IOException {
    Path parent =
        Files.isDirectory(SHARED_MEMORY)
            ? SHARED_MEMORY
            : Path.of(System.getProperty("java.io.tmpdir"));
    Path probe = Files.createTempFile(parent, "cedarline-", ".probe");
    Object userId = Files.getAttribute(probe, "unix:uid");
    Files.delete(probe);
    Path directory = parent.resolve("cedarline-" + userId);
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
