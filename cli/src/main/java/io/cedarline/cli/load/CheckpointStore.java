package io.cedarline.cli.load;

import io.cedarline.common.codec.Codec;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The checkpoint of one file content in one index, locked against other processes. It is the {@link
 * AtomicFile} {@code INDEX_UUID/CONTENT_SHA256.checkpoint}, and holds a {@link Checkpoint} as JSON.
 * One thread at a time uses it.
 */
final class CheckpointStore implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final String SUFFIX = ".checkpoint";
  private static final String RESTART_ADVICE =
      "--restart loads the whole file again: each row with an id is then a new write and a new feed"
          + " event, and a row without one is written only if it is new";

  private final Disk disk = new FileSystemDisk();
  private final Path directory;
  private final AtomicFile<Checkpoint> file;
  private final Disk.Lock lock;

  CheckpointStore(Path indexDirectory, String contentHash) {
    directory = indexDirectory.toAbsolutePath();
    disk.createDirectories(directory);
    lock = disk.lock(directory.resolve(contentHash + ".lock"));
    file = createFile(directory.resolve(contentHash + SUFFIX));
  }

  private AtomicFile<Checkpoint> createFile(Path path) {
    return new AtomicFile<>(disk, path, FORMAT_VERSION, Codec.ofJson(Checkpoint.class));
  }

  /**
   * Returns where to begin. Without {@code restarts}, it refuses whatever could double a write.
   * With it, an unfinished load with the same options still resumes, so that repeating a command is
   * safe.
   */
  Checkpoint findStart(String path, String options, long rowCount, boolean restarts)
      throws IOException {
    Checkpoint stored = file.exists() ? file.read() : null;
    if (stored != null && stored.mayHaveWritten()) {
      boolean isResumable = stored.firstRow() < rowCount && stored.options().equals(options);
      if (restarts && !isResumable) {
        return Checkpoint.createInitial(stored.path(), options);
      } else if (!stored.options().equals(options)) {
        throw new IllegalArgumentException(
            "this file was loaded with other options; repeat them to resume. " + RESTART_ADVICE);
      }
      return stored;
    }
    if (!restarts && wasOtherContentLoaded(path)) {
      throw new IllegalArgumentException(
          "["
              + path
              + "] has changed since it was loaded into this index. To add only corrected rows, put"
              + " them in a new file. "
              + RESTART_ADVICE);
    }
    return Checkpoint.createInitial(path, options);
  }

  private boolean wasOtherContentLoaded(String path) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      for (Path other : files) {
        Checkpoint checkpoint = createFile(other).read();
        if (checkpoint.path().equals(path) && checkpoint.mayHaveWritten()) {
          return true;
        }
      }
    }
    return false;
  }

  /** The checkpoint is durable when this returns. */
  void writeCheckpoint(Checkpoint checkpoint) {
    file.write(checkpoint);
  }

  @Override
  public void close() {
    lock.close();
  }
}
