package io.cedarline.cli.load;

import io.cedarline.cli.input.RowSource;
import io.cedarline.common.codec.Codec;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * The directory with the checkpoints of one index. Each is an {@link AtomicFile} that holds a
 * {@link Checkpoint} as JSON, and is named {@code CONTENT_SHA256.checkpoint}, or {@code
 * CONTENT_SHA256-PATH_SHA256.checkpoint} for a further file with that content. {@code
 * PATH_SHA256.ids} is a file's {@link IdLog}. An instance locks one content against other
 * processes, and one thread at a time uses it.
 */
final class CheckpointStore implements AutoCloseable {
  private static final int OLDEST_FORMAT_VERSION = 1;
  private static final int FORMAT_VERSION = 2;
  private static final int MAX_OTHER_LOG_COUNT = 3;
  private static final String SUFFIX = ".checkpoint";

  private final Disk disk = new FileSystemDisk();
  private final Path directory;
  private final String contentHash;
  private final List<Disk.Lock> locks = new ArrayList<>();

  CheckpointStore(Path indexDirectory, String contentHash) {
    this.contentHash = contentHash;
    directory = indexDirectory.toAbsolutePath();
    disk.createDirectories(directory);
    locks.add(disk.lock(directory.resolve(contentHash + ".lock")));
  }

  private AtomicFile<Checkpoint> createFile(Path path) {
    return new AtomicFile<>(
        disk, path, OLDEST_FORMAT_VERSION, FORMAT_VERSION, Codec.ofJson(Checkpoint.class));
  }

  /** Format version 1 has no sequence number, so the files' times order those loads. */
  LoadHistory readHistory() throws IOException {
    return readHistory(directory);
  }

  private LoadHistory readHistory(Path indexDirectory) throws IOException {
    List<Path> paths = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(indexDirectory, "*" + SUFFIX)) {
      files.forEach(paths::add);
    }
    return new LoadHistory(
        paths.stream()
            .map(this::readLoad)
            .sorted(Comparator.comparingLong(load -> load.getState().sequence()))
            .toList());
  }

  private LoadHistory.Load readLoad(Path path) {
    Checkpoint checkpoint = createFile(path).read();
    if (checkpoint.state() == null) {
      long sequence = path.toFile().lastModified() - Long.MAX_VALUE;
      checkpoint =
          checkpoint.withState(
              LoadState.createLegacy(
                  sequence, checkpoint.path(), checkpoint.resolveState().legacyRowCount()));
    }
    return new LoadHistory.Load(checkpoint, path.toFile().getName().startsWith(contentHash));
  }

  /** Returns the path of a file's {@link IdLog}, which stays locked until this store closes. */
  Path lockIdLog(String idPath) {
    String name = formatIdLogName(idPath);
    locks.add(disk.lock(directory.resolve(name + ".lock")));
    return directory.resolve(name);
  }

  /** Returns the file's latest {@link IdLog}s for other indices. A restore changes the UUID. */
  List<IdLog> readOtherIdLogs(String idPath, RowSource source) throws IOException {
    List<IdLog> logs = new ArrayList<>();
    for (Path other : listOtherDirectories()) {
      Path path = other.resolve(formatIdLogName(idPath));
      if (logs.size() < MAX_OTHER_LOG_COUNT && Files.exists(path)) {
        logs.add(new IdLog(path, idPath, source));
      }
    }
    return logs;
  }

  List<LoadHistory> readOtherHistories(Consumer<String> warnings) throws IOException {
    List<LoadHistory> histories = new ArrayList<>();
    for (Path other : listOtherDirectories()) {
      try {
        histories.add(readHistory(other));
      } catch (IOException | RuntimeException e) {
        warnings.accept("cannot read the checkpoints of another index in [" + other + "]: " + e);
      }
    }
    return histories;
  }

  /** Returns the directories of other indices, the last modified first. */
  private List<Path> listOtherDirectories() throws IOException {
    try (Stream<Path> directories = Files.list(Objects.requireNonNull(directory.getParent()))) {
      return directories
          .filter(other -> !other.equals(directory) && Files.isDirectory(other))
          .map(other -> Map.entry(other, -other.toFile().lastModified()))
          .sorted(Map.Entry.comparingByValue())
          .map(Map.Entry::getKey)
          .toList();
    }
  }

  private static String formatIdLogName(String idPath) {
    return DigestUtils.sha256Hex(idPath) + ".ids";
  }

  /** Replaces the checkpoint of the same file and content. It is durable when this returns. */
  void writeCheckpoint(Checkpoint checkpoint) {
    selectFile(checkpoint.path()).write(checkpoint);
  }

  private AtomicFile<Checkpoint> selectFile(String idPath) {
    AtomicFile<Checkpoint> pathFile =
        createFile(directory.resolve(contentHash + "-" + DigestUtils.sha256Hex(idPath) + SUFFIX));
    AtomicFile<Checkpoint> contentFile = createFile(directory.resolve(contentHash + SUFFIX));
    return pathFile.exists() || (contentFile.exists() && !contentFile.read().path().equals(idPath))
        ? pathFile
        : contentFile;
  }

  @Override
  public void close() {
    locks.forEach(Disk.Lock::close);
  }
}
