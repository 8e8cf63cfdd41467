package io.cedarline.common.file;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Makes changes of directories durable. */
public final class Directories {
  private Directories() {}

  /**
   * Syncs the parent even if the directory exists, because a killed process may have created it.
   */
  public static void createDirectoryDurably(Path directory) throws IOException {
    Path parent = Objects.requireNonNull(directory.getParent());
    if (!Files.isDirectory(parent)) {
      createDirectoryDurably(parent);
    }
    Files.createDirectories(directory);
    syncDirectory(parent);
  }

  /** Leaves an existing directory alone, whose parent this process may be unable to read. */
  public static void createMissingDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectoryDurably(directory.toAbsolutePath());
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }
}
