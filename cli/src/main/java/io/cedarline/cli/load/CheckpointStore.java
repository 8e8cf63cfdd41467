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
import java.util.TreeSet;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint of one file content in one index, locked against other processes. It is the {@link
 * AtomicFile} {@code INDEX_UUID/CONTENT_SHA256.checkpoint}, and holds a {@link Checkpoint} as JSON.
 * A second file with that content, but its own derived ids, has {@code
 * CONTENT_SHA256-PATH_SHA256.checkpoint}. One thread at a time uses it.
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
  private final String contentHash;
  private final Disk.Lock lock;
  private AtomicFile<Checkpoint> file;

  CheckpointStore(Path indexDirectory, String contentHash) {
    this.contentHash = contentHash;
    directory = indexDirectory.toAbsolutePath();
    disk.createDirectories(directory);
    lock = disk.lock(directory.resolve(contentHash + ".lock"));
    file = createFile(directory.resolve(contentHash + SUFFIX));
  }

  private AtomicFile<Checkpoint> createFile(Path path) {
    return new AtomicFile<>(
        disk, path, OLDEST_FORMAT_VERSION, FORMAT_VERSION, Codec.ofJson(Checkpoint.class));
  }

  private AtomicFile<Checkpoint> createFileForIdPath(String idPath) {
    return createFile(
        directory.resolve(contentHash + "-" + DigestUtils.sha256Hex(idPath) + SUFFIX));
  }

  /**
   * Returns where to begin. Without {@code restarts}, it refuses whatever could double a write.
   * With it, an unfinished load with the same options still resumes, so that repeating a command is
   * safe, unless other content has been loaded from its path since.
   */
  Checkpoint findStart(FileSnapshot input, String options, long rowCount, boolean restarts)
      throws IOException {
    List<Checkpoint> loads = readCheckpoints();
    Checkpoint latest = findLatest(loads, input.getPaths());
    if (latest != null && createFileForIdPath(latest.path()).exists()) {
      file = createFileForIdPath(latest.path());
    }
    Checkpoint stored = file.exists() ? file.read() : null;
    if (stored != null && !stored.mayHaveWritten()) {
      stored = null;
    }
    // Known rows at a new path are a moved file. A path with its own loads keeps its own ids.
    boolean isOtherFile =
        stored != null
            && Collections.disjoint(stored.resolveState().paths(), input.getPaths())
            && (latest == null ? rowCount == 0 : !latest.path().equals(stored.path()));
    if (stored != null
        && (latest == null || loads.lastIndexOf(stored) >= loads.lastIndexOf(latest))) {
      boolean isFinished = stored.firstRow() >= rowCount && !stored.resolveState().needsRefresh();
      if (stored.options().equals(options) && !(restarts && isFinished)) {
        return isOtherFile
            ? stored
            : stored.withState(stored.resolveState().addPaths(input.getPaths()));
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
    Checkpoint earlier = stored == null || isOtherFile ? latest : stored;
    String idPath = earlier == null ? input.path().toString() : earlier.path();
    Set<String> paths = new TreeSet<>(input.getPaths());
    if (isOtherFile) {
      file = createFileForIdPath(idPath);
    } else if (stored != null) {
      for (String path : stored.resolveState().paths()) {
        if (stored.equals(findLatest(loads, Set.of(path)))) {
          paths.add(path);
        }
      }
    }
    return Checkpoint.createInitial(
        idPath,
        options,
        new LoadState(sequence, paths, inheritTypes(earlier), earlier != null, true));
  }

  private static @Nullable Checkpoint findLatest(List<Checkpoint> loads, Set<String> paths) {
    return loads.reversed().stream()
        .filter(Checkpoint::mayHaveWritten)
        .filter(load -> !Collections.disjoint(load.resolveState().paths(), paths))
        .findFirst()
        .orElse(null);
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
