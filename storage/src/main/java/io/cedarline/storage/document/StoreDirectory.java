package io.cedarline.storage.document;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.Disk;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one store. It has a temporary name while it is built or deleted, so a crash
 * leaves it complete or absent. Guarded by {@code this}.
 */
final class StoreDirectory {
  /**
   * The number keeps a process from using a path twice, because the snapshots of a deleted store
   * keep its database open, and RocksDB locks a database by its path.
   */
  record Name(ShardId shard, long number) {
    private static final Pattern PATTERN = Pattern.compile("([^.]+)\\.(\\d+)");

    static Optional<Name> parse(Path path) {
      Matcher matcher = PATTERN.matcher(path.getFileName().toString());
      return matcher.matches()
          ? Optional.of(new Name(ShardId.parse(matcher.group(1)), Long.parseLong(matcher.group(2))))
          : Optional.empty();
    }

    Path resolveIn(Path root) {
      return root.resolve(shard + "." + number);
    }
  }

  private static final String TEMPORARY_SUFFIX = ".tmp";

  private final Disk disk;
  private Path path;
  private final Path temporaryPath;
  private final Function<Path, DocumentStore> opener;
  private volatile @Nullable DocumentStore store;

  StoreDirectory(Disk disk, Path path, Function<Path, DocumentStore> opener) {
    this.disk = disk;
    this.path = path;
    this.opener = opener;
    temporaryPath = path.resolveSibling(path.getFileName() + TEMPORARY_SUFFIX);
  }

  static boolean isTemporary(Path path) {
    return path.toString().endsWith(TEMPORARY_SUFFIX);
  }

  /** The caller syncs the parent directory. */
  synchronized void build(Consumer<Path> builder) {
    try {
      builder.accept(temporaryPath);
      disk.rename(temporaryPath, path);
    } finally {
      disk.deleteRecursively(temporaryPath);
    }
  }

  synchronized DocumentStore open() {
    DocumentStore opened = Objects.requireNonNullElseGet(store, () -> opener.apply(path));
    store = opened;
    return opened;
  }

  synchronized void exportTo(Path target) {
    open().exportTo(target);
  }

  synchronized void tryFlush() {
    DocumentStore opened = store;
    try {
      if (opened != null) {
        opened.flush();
      }
    } catch (CorruptDataException | UncheckedIOException _) {
      // The next start replays the log, or finds the damage again.
    }
  }

  boolean isOverloaded() {
    DocumentStore opened = store;
    return opened != null && opened.isOverloaded();
  }

  /**
   * Closes a store that {@link DocumentStore#needsReopening}, and gives it a new path. Its
   * snapshots stay readable. As in a crash, the writes since the last flush are lost; the log still
   * has them.
   */
  synchronized void closeIfFailed(Supplier<Path> pathAllocator) {
    DocumentStore opened = store;
    if (opened != null && opened.needsReopening()) {
      Path target = pathAllocator.get();
      disk.rename(path, target);
      path = target;
      close();
    }
  }

  /** Can be repeated after a failure or a crash. */
  synchronized void delete() {
    close();
    if (disk.exists(path)) {
      disk.rename(path, temporaryPath);
    }
    disk.syncDirectory(Objects.requireNonNull(path.toAbsolutePath().getParent()));
    disk.deleteRecursively(temporaryPath);
  }

  synchronized void close() {
    DocumentStore opened = store;
    store = null;
    if (opened != null) {
      opened.close();
    }
  }
}
