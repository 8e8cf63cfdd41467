package io.cedarline.cli.load;

import io.cedarline.cli.input.ColumnTypes;
import io.cedarline.common.codec.Codec;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint of one file content in one index, locked against other processes. It is the {@link
 * AtomicFile} {@code INDEX_UUID/CONTENT_SHA256.checkpoint}, and holds a {@link Checkpoint} as JSON.
 * One thread at a time uses it.
 */
final class CheckpointStore implements AutoCloseable {
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 2;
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
    return new AtomicFile<>(
        disk, path, OLDEST_FORMAT_VERSION, FORMAT_VERSION, Codec.ofJson(Checkpoint.class));
  }

  /**
   * Returns where to begin. Without {@code restarts}, it refuses whatever could double a write.
   * With it, an unfinished load with the same options still resumes, so that repeating a command is
   * safe, unless other content has been loaded from its path since.
   */
  Checkpoint findStart(FileSnapshot input, String options, long rowCount, boolean restarts)
      throws IOException {
    List<Checkpoint> loads = readCheckpoints();
    Checkpoint stored = file.exists() ? file.read() : null;
    if (stored != null && !stored.mayHaveWritten()) {
      stored = null;
    }
    Set<String> paths =
        stored == null
            ? input.getPaths()
            : stored.resolveState().addPaths(input.getPaths()).paths();
    Checkpoint latest =
        loads.reversed().stream()
            .filter(Checkpoint::mayHaveWritten)
            .filter(load -> !Collections.disjoint(load.resolveState().paths(), paths))
            .findFirst()
            .orElse(null);
    if (stored != null && stored.equals(latest)) {
      boolean isFinished = stored.firstRow() >= rowCount && !stored.resolveState().needsRefresh();
      if (stored.options().equals(options) && !(restarts && isFinished)) {
        return stored.withState(stored.resolveState().addPaths(paths));
      } else if (!restarts) {
        throw new IllegalArgumentException(
            "this file was loaded with other options; repeat them to resume. " + RESTART_ADVICE);
      }
    } else if (latest != null && !restarts) {
      throw new IllegalArgumentException(
          "["
              + input.givenPath()
              + "] has changed since it was loaded into this index. To add only corrected rows, put"
              + " them in a new file. "
              + RESTART_ADVICE);
    }
    long sequence = loads.isEmpty() ? 1 : loads.getLast().resolveState().sequence() + 1;
    // The ids of the earlier load must be derived again.
    Checkpoint earlier = stored == null ? latest : stored;
    return Checkpoint.createInitial(
        earlier == null ? input.path().toString() : earlier.path(),
        options,
        new LoadState(sequence, paths, inheritTypes(earlier), earlier != null, true));
  }

  private static ColumnTypes inheritTypes(@Nullable Checkpoint earlier) {
    ColumnTypes types = earlier == null ? null : earlier.resolveState().columnTypes();
    return types == null ? ColumnTypes.NONE : types.keepIdTypes();
  }

  /** Returns the index's checkpoints, oldest first. Format version 1 has only the file's time. */
  private List<Checkpoint> readCheckpoints() throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + SUFFIX)) {
      files.forEach(paths::add);
    }
    return paths.stream()
        .sorted(Comparator.comparingLong(path -> path.toFile().lastModified()))
        .map(path -> createFile(path).read())
        .sorted(Comparator.comparingLong(load -> load.resolveState().sequence()))
        .toList();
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
