package io.cedarline.storage.document;

import io.cedarline.storage.document.StoreFormat.KeyRange;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The production {@link DocumentStore}. Thread-safe.
 *
 * <p>All tables share one column family. Its memtables reach the disk in order and a batch never
 * spans two, which is why a crash leaves a prefix of the batches although RocksDB's log is off.
 */
final class RocksDocumentStore extends EncodedStore implements MemtableBudget.Member {
  private static final long LOAD_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A memtable entry's sequence number, lengths and skip list links. */
  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private final RocksDB database;
  private final boolean snapshotsFillCache;
  private final MemtableBudget memtableBudget;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final NativeGuard guard = new NativeGuard("document store", this::closeDatabase);
  private final Set<RocksSnapshot> snapshots = ConcurrentHashMap.newKeySet();

  /** This process has deleted the files of all partitions below these numbers. */
  private final Map<Table, BitSet> purgedNumbers = new ConcurrentHashMap<>();

  private volatile long nextLoadCheckNanos = System.nanoTime();
  private volatile boolean overloaded;

  /**
   * Searches read snapshots at random and cache the documents themselves, so {@code
   * snapshotsFillCache} is needed only if indexes and filters are in the block cache.
   */
  RocksDocumentStore(RocksDB database, boolean snapshotsFillCache, MemtableBudget memtableBudget) {
    this.database = database;
    this.snapshotsFillCache = snapshotsFillCache;
    this.memtableBudget = memtableBudget;
  }

  @Override
  byte @Nullable [] readValue(byte[] key) {
    return guard.callRead(() -> database.get(key));
  }

  @Override
  void visitRanges(List<KeyRange> ranges, Consumer<List<Iterator<Row>>> visitor) {
    guard.run(() -> RocksRows.visitRanges(database, null, ranges, visitor));
  }

  @Override
  void applyWrites(List<Write> writes) {
    guard.run(
        () -> {
          try (WriteBatch batch = new WriteBatch()) {
            for (Write write : writes) {
              if (write.value() == null) {
                batch.delete(write.key());
              } else {
                batch.put(write.key(), write.value());
              }
            }
            database.write(writeOptions, batch);
            memtableBudget.recordWrite(
                this, batch.getDataSize() + (long) ENTRY_OVERHEAD_BYTES * writes.size());
          }
        });
  }

  @Override
  StoreSnapshot createSnapshot(Partitions currentPartitions) {
    guard.acquire();
    RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot(), currentPartitions);
    snapshots.add(snapshot);
    return snapshot;
  }

  @Override
  public void flush() {
    Partitions durablePartitions = getPartitions();
    memtableBudget.releaseMemtable(this);
    guard.run(
        () -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options);
          }
        });
    for (Table table : Table.values()) {
      purgeDroppedPartitions(table, durablePartitions);
    }
  }

  /** A deleted file is gone for every snapshot and after a crash, so both must exclude it first. */
  private void purgeDroppedPartitions(Table table, Partitions durablePartitions) {
    BitSet unused = new BitSet();
    unused.set(0, durablePartitions.getWindow(table).oldestNumber());
    for (RocksSnapshot snapshot : snapshots) {
      Partitions.Window window = snapshot.partitions.getWindow(table);
      unused.clear(window.oldestNumber(), window.getNewestNumber() + 1);
    }
    BitSet due = (BitSet) unused.clone();
    due.andNot(purgedNumbers.getOrDefault(table, new BitSet()));
    int start = due.nextSetBit(0);
    while (start >= 0) {
      int end = due.nextClearBit(start);
      purgeRanges(List.of(StoreFormat.getPartitionsRange(table, start, end)));
      start = due.nextSetBit(end);
    }
    purgedNumbers.put(table, unused);
  }

  /** Deletes whole files at once. Range tombstones leave the rest to ordinary compactions. */
  @Override
  void purgeRanges(List<KeyRange> ranges) {
    deleteFiles(ranges);
    guard.run(
        () -> {
          for (KeyRange range : ranges) {
            database.deleteRange(writeOptions, range.start(), range.end());
          }
        });
  }

  /** Durably deletes the files that lie within one of {@code ranges}, except those in level 0. */
  void deleteFiles(List<KeyRange> ranges) {
    List<byte[]> bounds =
        ranges.stream().flatMap(range -> Stream.of(range.start(), range.end())).toList();
    guard.run(() -> database.deleteFilesInRanges(database.getDefaultColumnFamily(), bounds, false));
  }

  /** Moves {@code files} into the database. */
  void ingestFiles(List<String> files) {
    guard.run(
        () -> {
          try (IngestExternalFileOptions options = new IngestExternalFileOptions()) {
            database.ingestExternalFile(files, options.setMoveFiles(true));
          }
        });
  }

  @Override
  public void startFlush() {
    // The next write or flush reports a failure to the store's own replica.
    guard.tryCall(
        () -> {
          try (FlushOptions options = new FlushOptions()) {
            database.flush(options.setWaitForFlush(false).setAllowWriteStall(true));
          }
          return null;
        });
  }

  @Override
  public long getFlushingBytes() {
    Long byteCount =
        guard.tryCall(
            () -> {
              // A store that has failed does not flush, and must not pause the others.
              checkWritable();
              // Immutable memtables also wait for the next flush, which has not been requested.
              return database.getLongProperty("rocksdb.mem-table-flush-pending") == 0
                      && database.getLongProperty("rocksdb.num-running-flushes") == 0
                  ? 0
                  : database.getLongProperty("rocksdb.cur-size-all-mem-tables")
                      - database.getLongProperty("rocksdb.cur-size-active-mem-table");
            });
    return Objects.requireNonNullElse(byteCount, 0L);
  }

  @Override
  public boolean isOverloaded() {
    long now = System.nanoTime();
    if (now - nextLoadCheckNanos >= 0) {
      nextLoadCheckNanos = now + LOAD_CHECK_INTERVAL_NANOS;
      overloaded = Objects.requireNonNullElse(guard.tryCall(this::measureOverload), false);
    }
    return overloaded;
  }

  @Override
  public boolean needsReopening() {
    return Objects.requireNonNullElse(guard.tryCall(this::hasLastingIoError), false);
  }

  /** RocksDB resumes by itself only after a full disk. */
  private boolean hasLastingIoError() {
    try {
      checkWritable();
      return false;
    } catch (RocksDBException e) {
      return NativeGuard.isIoError(e) && !NativeGuard.isDiskFull(e);
    }
  }

  private boolean measureOverload() throws RocksDBException {
    try {
      checkWritable();
    } catch (RocksDBException e) {
      // The next write reports any other failure, so it must not be delayed.
      return NativeGuard.isDiskFull(e);
    }
    return RocksEngine.isNearStall(database) || memtableBudget.isExhausted();
  }

  /**
   * RocksDB refuses writes after a flush or compaction has found a full disk or a damaged block. No
   * property shows that state, so an empty write probes for it.
   */
  private void checkWritable() throws RocksDBException {
    try (WriteOptions options = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
        WriteBatch emptyBatch = new WriteBatch()) {
      database.write(options, emptyBatch);
    } catch (RocksDBException e) {
      if (!NativeGuard.isWriteStall(e)) {
        throw e;
      }
    }
  }

  @Override
  public void exportTo(Path directory) {
    flush();
    guard.run(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(directory.toString());
          }
        });
  }

  @Override
  public void verifyChecksums() {
    guard.callRead(
        () -> {
          database.verifyChecksum();
          return null;
        });
  }

  @Override
  public void close() {
    guard.tryCall(
        () -> {
          database.cancelAllBackgroundWork(false);
          return null;
        });
    guard.close();
    memtableBudget.releaseMemtable(this);
  }

  private void closeDatabase() {
    database.close();
    writeOptions.close();
  }

  /** Holds a reference to the database until it is closed. */
  private final class RocksSnapshot extends EncodedReader implements StoreSnapshot {
    private final NativeGuard snapshotGuard =
        new NativeGuard("document store snapshot", this::releaseSnapshot);
    private final Snapshot snapshot;
    private final Partitions partitions;
    private final ReadOptions readOptions;

    RocksSnapshot(Snapshot snapshot, Partitions partitions) {
      this.snapshot = snapshot;
      this.partitions = partitions;
      readOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(snapshotsFillCache);
    }

    @Override
    Partitions getPartitions() {
      return partitions;
    }

    @Override
    byte @Nullable [] readValue(byte[] key) {
      return snapshotGuard.callRead(() -> database.get(readOptions, key));
    }

    @Override
    void visitRanges(List<KeyRange> ranges, Consumer<List<Iterator<Row>>> visitor) {
      snapshotGuard.run(() -> RocksRows.visitRanges(database, snapshot, ranges, visitor));
    }

    @Override
    public void close() {
      snapshotGuard.close();
    }

    private void releaseSnapshot() {
      readOptions.close();
      database.releaseSnapshot(snapshot);
      snapshots.remove(this);
      guard.release();
    }
  }
}
