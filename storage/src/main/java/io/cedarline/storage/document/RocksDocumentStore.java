package io.cedarline.storage.document;

import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.FileSystemDisk;
import io.cedarline.storage.document.StoreFormat.KeyRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The production {@link DocumentStore}. Thread-safe.
 *
 * <p>All tables share one column family. Its memtables reach the disk in order and a batch never
 * spans two, which is why a crash leaves a prefix of the batches although RocksDB's log is off.
 */
public final class RocksDocumentStore extends EncodedReader implements DocumentStore {
  private static final long LOAD_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final Disk DISK = new FileSystemDisk();

  private final RocksConfiguration configuration;
  private final RocksDB database;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final NativeGuard guard = new NativeGuard("document store");
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();
  private volatile long nextLoadCheckNanos = System.nanoTime();
  private volatile boolean overloaded;

  private RocksDocumentStore(RocksConfiguration configuration, RocksDB database) {
    this.configuration = configuration;
    this.database = database;
  }

  /**
   * Opens or creates the store in {@code directory}.
   *
   * @param memoryBytes the native memory for memtables and the block cache
   * @param backgroundThreadCount the threads for flushes and compactions
   */
  public static RocksDocumentStore open(
      Path directory, long memoryBytes, int backgroundThreadCount) {
    DISK.createDirectories(directory);
    requireCurrentFile(directory);
    loadNativeLibrary(directory);
    RocksConfiguration configuration = new RocksConfiguration(memoryBytes, backgroundThreadCount);
    try {
      return new RocksDocumentStore(configuration, openVerified(configuration, directory));
    } catch (RocksDBException e) {
      configuration.close();
      throw NativeGuard.translateException(e);
    }
  }

  /**
   * A compaction that reads a damaged block stops all writes for good, including those that would
   * delete and rebuild the replica. So a store with such a block is refused, at every start alike.
   */
  private static RocksDB openVerified(RocksConfiguration configuration, Path directory)
      throws RocksDBException {
    RocksDB database = RocksDB.open(configuration.getOptions(), directory.toString());
    try {
      database.verifyChecksum();
      return database;
    } catch (RocksDBException e) {
      database.close();
      throw e;
    }
  }

  /** Without this file RocksDB would create an empty database, and delete the tables as unused. */
  private static void requireCurrentFile(Path directory) {
    Path currentFile = directory.resolve("CURRENT");
    if (!DISK.exists(currentFile)
        && DISK.list(directory).stream().anyMatch(path -> path.toString().endsWith(".sst"))) {
      throw new CorruptDataException("[" + currentFile + "] is missing");
    }
  }

  /** By default RocksDB extracts its library under a new name, which every kill -9 leaks. */
  private static void loadNativeLibrary(Path directory) {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toAbsolutePath().toString());
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extract RocksDB to [" + directory + "]", e);
    }
    RocksDB.loadLibrary();
  }

  @Override
  byte @Nullable [] readValue(byte[] key) {
    return guard.call(() -> database.get(key));
  }

  @Override
  void visitRange(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
    guard.run(() -> iterateRange(null, range, visitor));
  }

  private void iterateRange(
      @Nullable Snapshot snapshot, KeyRange range, BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (Slice end = new Slice(range.end());
        ReadOptions options =
            new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(end).setFillCache(false);
        RocksIterator iterator = database.newIterator(options)) {
      iterator.seek(range.start());
      while (iterator.isValid() && visitor.test(iterator.key(), iterator.value())) {
        iterator.next();
      }
      iterator.status();
    }
  }

  @Override
  public void write(StoreBatch batch) {
    writeAfterDeleting(List.of(), batch);
  }

  private void writeAfterDeleting(List<KeyRange> deletedRanges, StoreBatch batch) {
    guard.run(
        () -> {
          try (WriteBatch nativeBatch = new WriteBatch()) {
            for (KeyRange range : deletedRanges) {
              nativeBatch.deleteRange(range.start(), range.end());
            }
            for (StoreBatch.Change change : batch.getChanges()) {
              if (change.value() == null) {
                nativeBatch.delete(change.key());
              } else {
                nativeBatch.put(change.key(), change.value());
              }
            }
            database.write(writeOptions, nativeBatch);
          }
        });
  }

  @Override
  public StoreSnapshot openSnapshot() {
    return Objects.requireNonNull(
        guard.call(
            () -> {
              RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot());
              snapshots.add(snapshot);
              return snapshot;
            }));
  }

  @Override
  public void flush() {
    guard.run(
        () -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options);
          }
        });
  }

  @Override
  public boolean isOverloaded() {
    long now = System.nanoTime();
    if (now - nextLoadCheckNanos >= 0) {
      nextLoadCheckNanos = now + LOAD_CHECK_INTERVAL_NANOS;
      guard.run(() -> overloaded = RocksConfiguration.isNearStall(database) || isOutOfSpace());
    }
    return overloaded;
  }

  /**
   * After a flush finds the disk full, RocksDB refuses writes until it sees free space. No property
   * shows that state, so an empty write probes for it.
   */
  private boolean isOutOfSpace() {
    try (WriteOptions options = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
        WriteBatch emptyBatch = new WriteBatch()) {
      database.write(options, emptyBatch);
      return false;
    } catch (RocksDBException e) {
      // The next real write reports any other failure.
      return NativeGuard.isDiskFull(e);
    }
  }

  @Override
  public void deleteRange(ShardId shard) {
    clearRange(shard, new StoreBatch().deleteShardState(shard));
    // A range tombstone frees no space until a compaction passes over it.
    guard.run(
        () -> {
          try (CompactRangeOptions options =
              new CompactRangeOptions().setExclusiveManualCompaction(false)) {
            for (KeyRange range : StoreFormat.getTableRanges(shard)) {
              database.compactRange(
                  database.getDefaultColumnFamily(), range.start(), range.end(), options);
            }
          }
        });
  }

  private void clearRange(ShardId shard, StoreBatch records) {
    writeAfterDeleting(StoreFormat.getTableRanges(shard), records);
    flush();
  }

  @Override
  public void ingestRange(ShardId shard, Path directory) {
    RangeExport export = RangeExport.load(DISK, directory, shard);
    List<String> files = export.listDataFiles(directory).stream().map(Path::toString).toList();
    guard.run(() -> SstFiles.verifyChecksums(configuration.getOptions(), files));
    clearRange(shard, export.createOpeningBatch());
    if (!files.isEmpty()) {
      guard.run(
          () -> {
            try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
              database.ingestExternalFile(files, options);
            }
          });
    }
    write(export.createClosingBatch());
    flush();
  }

  @Override
  public void close() {
    guard.close(
        () -> {
          List.copyOf(snapshots).forEach(RocksSnapshot::close);
          database.close();
          writeOptions.close();
          configuration.close();
        });
  }

  /** Its own guard also protects the database, because the store closes its snapshots first. */
  private final class RocksSnapshot extends EncodedReader implements StoreSnapshot {
    private final NativeGuard snapshotGuard = new NativeGuard("document store snapshot");
    private final Snapshot snapshot;
    private final ReadOptions readOptions;

    RocksSnapshot(Snapshot snapshot) {
      this.snapshot = snapshot;
      readOptions = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    byte @Nullable [] readValue(byte[] key) {
      return snapshotGuard.call(() -> database.get(readOptions, key));
    }

    @Override
    void visitRange(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
      snapshotGuard.run(() -> iterateRange(snapshot, range, visitor));
    }

    @Override
    public void exportRange(ShardId shard, Path directory) {
      DISK.createDirectories(directory);
      try (SstFiles files = new SstFiles(configuration.getOptions(), directory)) {
        snapshotGuard.run(
            () -> {
              for (KeyRange range : StoreFormat.getTableRanges(shard)) {
                iterateRange(snapshot, range, files::add);
                // A file that spanned two tables would overlap the keys of every other shard.
                files.finishFile();
              }
            });
        RangeExport.describe(this, shard, files.getFileCount()).save(DISK, directory);
      }
    }

    @Override
    public void close() {
      snapshotGuard.close(
          () -> {
            readOptions.close();
            database.releaseSnapshot(snapshot);
            snapshots.remove(this);
          });
    }
  }
}
