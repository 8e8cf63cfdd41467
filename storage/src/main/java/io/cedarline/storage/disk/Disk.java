package io.cedarline.storage.disk;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The files of one node. Thread-safe. Every method may block, and fails with {@link
 * java.io.UncheckedIOException}, or with its subclass {@link DiskFullException}.
 *
 * <p>The content of a file survives a power loss only after {@link DiskFile#force}. A created,
 * renamed, linked or deleted name does so only after {@link #syncDirectory} on its directory.
 */
public interface Disk {
  /** An exclusive lock, which ends with the process at the latest. */
  interface Lock extends AutoCloseable {
    @Override
    void close();
  }

  /** Opens an existing file for reading and writing. */
  DiskFile open(Path file);

  /** Creates an empty file, or empties an existing one, and opens it. */
  DiskFile create(Path file);

  boolean exists(Path path);

  boolean isDirectory(Path path);

  /** Returns the paths of the entries of {@code directory}, sorted by name. */
  List<Path> list(Path directory);

  /** Creates {@code directory} and its missing ancestors, durably. */
  void createDirectories(Path directory);

  /** Renames a file or directory atomically. A file replaces an existing {@code target}. */
  void rename(Path source, Path target);

  /** Creates {@code link}, which must not exist, as a hard link to {@code existingFile}. */
  void createLink(Path link, Path existingFile);

  /** Deletes a file or an empty directory, if it exists. */
  void delete(Path path);

  void syncDirectory(Path directory);

  /** Returns the space that is left on the file system that holds {@code directory}. */
  long getUsableBytes(Path directory);

  /** Locks {@code file}, creating it if needed. Fails at once if it is already locked. */
  Lock lock(Path file);

  /** Deletes {@code path} and everything below it, if it exists. */
  default void deleteRecursively(Path path) {
    if (isDirectory(path)) {
      list(path).forEach(this::deleteRecursively);
    }
    delete(path);
  }

  /**
   * Returns an id of {@code path} that survives a reboot, a rename of its directory and one right
   * after its creation, but differs in a copy and on another machine. A write may change it. Empty
   * if this disk has no such ids.
   */
  default Optional<UUID> findFileId(Path path) {
    return Optional.empty();
  }

  default long getFileSize(Path file) {
    try (DiskFile input = open(file)) {
      return input.getSize();
    }
  }
}
