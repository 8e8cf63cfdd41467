package io.cedarline.storage.document;

import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFullException;
import io.cedarline.storage.document.StoreFormat.KeyRange;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;

/**
 * A {@link DocumentStore} for simulations. A flush writes its whole content to a {@link Disk}, so
 * it shares that disk's crashes, copies and faults. Like RocksDB it also flushes unasked. Its state
 * is guarded by {@code this}.
 */
public final class InMemoryDocumentStore extends EncodedReader implements DocumentStore {
  private static final int MEAN_BATCHES_PER_AUTOMATIC_FLUSH = 100;
  private static final Codec<List<Map.Entry<byte[], byte[]>>> CODEC =
      new Codec<Map.Entry<byte[], byte[]>>(
              (entry, output) -> output.writeBytes(entry.getKey()).writeBytes(entry.getValue()),
              input -> Map.entry(input.readBytes(), input.readBytes()))
          .toListCodec();

  private final Disk disk;
  private final Path contentFile;
  private final RandomGenerator random;
  private NavigableMap<byte[], byte[]> content = new TreeMap<>(Arrays::compareUnsigned);
  private boolean sharedWithSnapshot;
  private boolean modified;
  private boolean overloaded;
  private boolean closed;

  /** Opens the store in {@code directory}, with the content of its last flush. */
  public InMemoryDocumentStore(Disk disk, Path directory, RandomGenerator random) {
    this.disk = disk;
    this.random = random;
    contentFile = directory.resolve("content");
    disk.createDirectories(directory);
    if (disk.exists(contentFile)) {
      putAll(getFile(contentFile).read());
    }
  }

  public synchronized void setOverloaded(boolean newOverloaded) {
    overloaded = newOverloaded;
  }

  private AtomicFile<List<Map.Entry<byte[], byte[]>>> getFile(Path path) {
    return new AtomicFile<>(disk, path, 1, CODEC);
  }

  private synchronized NavigableMap<byte[], byte[]> getContent() {
    if (closed) {
      throw new IllegalStateException("the document store is closed");
    }
    return content;
  }

  private NavigableMap<byte[], byte[]> getWritableContent() {
    if (sharedWithSnapshot) {
      content = new TreeMap<>(content);
      sharedWithSnapshot = false;
    }
    modified = true;
    return getContent();
  }

  private void putAll(Collection<Map.Entry<byte[], byte[]>> entries) {
    entries.forEach(entry -> getWritableContent().put(entry.getKey(), entry.getValue()));
  }

  private static void visitEntries(
      NavigableMap<byte[], byte[]> entries, KeyRange range, BiPredicate<byte[], byte[]> visitor) {
    for (Map.Entry<byte[], byte[]> entry : entries.subMap(range.start(), range.end()).entrySet()) {
      if (!visitor.test(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  synchronized byte[] readValue(byte[] key) {
    return getContent().get(key);
  }

  @Override
  synchronized void visitRange(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
    visitEntries(getContent(), range, visitor);
  }

  @Override
  public synchronized void write(StoreBatch batch) {
    for (StoreBatch.Change change : batch.getChanges()) {
      getWritableContent().compute(change.key(), (_, _) -> change.value());
    }
    if (random.nextInt(MEAN_BATCHES_PER_AUTOMATIC_FLUSH) == 0) {
      try {
        flush();
      } catch (DiskFullException _) {
        // The batches stay in memory, and the next flush writes them.
      }
    }
  }

  @Override
  public synchronized StoreSnapshot openSnapshot() {
    sharedWithSnapshot = true;
    return new MemorySnapshot(getContent());
  }

  @Override
  public synchronized void flush() {
    if (modified) {
      getFile(contentFile).write(List.copyOf(getContent().entrySet()));
      modified = false;
    }
  }

  @Override
  public synchronized boolean isOverloaded() {
    return overloaded;
  }

  @Override
  public synchronized void deleteRange(ShardId shard) {
    for (KeyRange range : StoreFormat.getTableRanges(shard)) {
      getWritableContent().subMap(range.start(), range.end()).clear();
    }
    write(new StoreBatch().deleteShardState(shard));
    flush();
  }

  @Override
  public synchronized void ingestRange(ShardId shard, Path directory) {
    RangeExport export = RangeExport.load(disk, directory, shard);
    var files = export.listDataFiles(directory).stream().map(f -> getFile(f).read()).toList();
    deleteRange(shard);
    write(export.createOpeningBatch());
    files.forEach(this::putAll);
    flush();
    write(export.createClosingBatch());
    flush();
  }

  @Override
  public synchronized void close() {
    closed = true;
  }

  private final class MemorySnapshot extends EncodedReader implements StoreSnapshot {
    private volatile NavigableMap<byte[], byte[]> entries;

    MemorySnapshot(NavigableMap<byte[], byte[]> entries) {
      this.entries = entries;
    }

    private NavigableMap<byte[], byte[]> getEntries() {
      synchronized (InMemoryDocumentStore.this) {
        if (closed || entries == null) {
          throw new IllegalStateException("the document store snapshot is closed");
        }
        return entries;
      }
    }

    @Override
    byte[] readValue(byte[] key) {
      return getEntries().get(key);
    }

    @Override
    void visitRange(KeyRange range, BiPredicate<byte[], byte[]> visitor) {
      visitEntries(getEntries(), range, visitor);
    }

    @Override
    public void exportRange(ShardId shard, Path directory) {
      disk.createDirectories(directory);
      getFile(RangeExport.getDataFile(directory, 0))
          .write(
              StoreFormat.getTableRanges(shard).stream()
                  .flatMap(r -> getEntries().subMap(r.start(), r.end()).entrySet().stream())
                  .toList());
      RangeExport.describe(this, shard, 1).save(disk, directory);
    }

    @Override
    public void close() {
      entries = null;
    }
  }
}
