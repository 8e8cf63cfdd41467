package io.cedarline.search.resident;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.internal.hppc.BitMixer;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.Accountable;
import org.jspecify.annotations.Nullable;

/**
 * A node's resident data. Columns live as long as their segment. Everything that is derived from a
 * term or a query is evicted by frequency of use. Thread-safe.
 */
public final class ResidentCache {
  /** A smaller entry is cached only when it misses for the second time. */
  private static final int MIN_FIRST_MISS_BYTES = 4096;

  private static final int BYTES_PER_MISSED_HASH = 16_384;

  private final MemoryBudget columnBudget;
  private final TermDictionaries dictionaries;

  /** Bounds what running searches have loaded, since the cache may not admit it. */
  private final MemoryBudget loadBudget;

  private final Cache<EntryKey, ShardEntry> entries;
  private final Map<IndexReader.CacheKey, ShardSegments> shards = new ConcurrentHashMap<>();
  private final Map<IndexReader.CacheKey, SegmentColumns> columns = new ConcurrentHashMap<>();

  private final AtomicLong lastSegmentId = new AtomicLong();

  /** Recent misses. Races between threads only change what is cached. */
  private final int[] missedHashes;

  private record EntryKey(Directory shard, ResidentKey<?> key) {}

  public ResidentCache(long maxBytes) {
    columnBudget = new MemoryBudget(maxBytes * 3 / 8);
    dictionaries = new TermDictionaries(columnBudget);
    loadBudget = new MemoryBudget(maxBytes / 8);
    missedHashes =
        new int[Integer.highestOneBit(Math.clamp(maxBytes / BYTES_PER_MISSED_HASH, 1, 1 << 22))];
    entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes / 2)
            .weigher((EntryKey key, ShardEntry entry) -> entry.weigh(key.key()))
            .executor(Runnable::run)
            .build();
  }

  /** Returns a view of {@code readers}, which must stay open until the view is closed. */
  public ResidentView openView(UUID indexUuid, List<DirectoryReader> readers) throws IOException {
    List<ShardSegments> searched =
        readers.stream().map(reader -> getSegments(indexUuid, reader)).toList();
    return new ResidentView(this, searched.getFirst().getGroup(searched), loadBudget);
  }

  /**
   * Loads the columns that searches read in other segments of the index. Otherwise every search
   * would wait for them once {@code segment} is published.
   */
  public void preloadColumns(UUID indexUuid, LeafReader segment) throws IOException {
    List<SegmentColumns.ColumnKey> keys =
        columns.values().stream()
            .flatMap(other -> other.listUsedColumns(indexUuid))
            .distinct()
            .toList();
    for (SegmentColumns.ColumnKey key : keys) {
      try {
        getColumns(indexUuid, segment).preload(segment, key);
      } catch (NotResidentException _) {
        // The merged segments still hold their memory. A later search loads the column.
      }
    }
  }

  /** Returns the bytes held for columns and for cached entries. */
  public long getSizeBytes() {
    return columnBudget.getReservedBytes()
        + entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  private ShardSegments getSegments(UUID indexUuid, DirectoryReader reader) {
    IndexReader.CacheHelper helper = reader.getReaderCacheHelper();
    ShardSegments known = shards.get(helper.getKey());
    if (known != null) {
      return known;
    }
    return shards.computeIfAbsent(
        helper.getKey(),
        _ -> {
          ShardSegments created = new ShardSegments(reader, leaf -> getColumns(indexUuid, leaf));
          helper.addClosedListener(
              key -> {
                shards.remove(key);
                created.forgetGroup();
              });
          return created;
        });
  }

  private SegmentColumns getColumns(UUID indexUuid, LeafReader reader) {
    IndexReader.CacheHelper helper = reader.getCoreCacheHelper();
    return columns.computeIfAbsent(
        helper.getKey(),
        _ -> {
          SegmentColumns created =
              new SegmentColumns(
                  lastSegmentId.incrementAndGet(), indexUuid, columnBudget, dictionaries);
          helper.addClosedListener(
              key -> {
                columns.remove(key);
                created.release();
              });
          return created;
        });
  }

  /** Returns one value for each of {@code segments}, which are those of {@code shard}. */
  <V extends Accountable> @Nullable Accountable[] getValues(
      ShardSegments shard, List<Segment> segments, ResidentKey<V> key, SegmentLoader<V> loader)
      throws IOException {
    EntryKey entryKey = new EntryKey(shard.getDirectory(), key);
    ShardEntry cached = entries.getIfPresent(entryKey);
    if (cached == null && !recordMiss(entryKey)) {
      return loadFirstTime(entryKey, shard, segments, loader);
    }
    ShardEntry entry = cached != null ? cached : entries.get(entryKey, _ -> new ShardEntry());
    @Nullable Accountable[] values = entry.findValues(shard);
    if (values != null) {
      return values;
    }
    values = entry.updateValues(shard, segments, loader);
    if (entry.hasWeightChanged()) {
      entries.put(entryKey, entry);
    }
    return values;
  }

  /** Returns whether {@code key} has probably missed before. */
  private boolean recordMiss(EntryKey key) {
    int hash = key.hashCode();
    int slot = BitMixer.mix32(hash) & (missedHashes.length - 1);
    boolean hasMissed = missedHashes[slot] == hash;
    missedHashes[slot] = hash;
    return hasMissed;
  }

  /** Most rare terms are never searched again, and the collector would copy their entries. */
  private @Nullable Accountable[] loadFirstTime(
      EntryKey key, ShardSegments shard, List<Segment> segments, SegmentLoader<?> loader)
      throws IOException {
    ShardEntry entry = new ShardEntry();
    @Nullable Accountable[] values = entry.updateValues(shard, segments, loader);
    if (entry.getSizeBytes() >= MIN_FIRST_MISS_BYTES) {
      entries.asMap().putIfAbsent(key, entry);
    }
    return values;
  }
}
