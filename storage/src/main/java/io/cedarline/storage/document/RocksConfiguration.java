package io.cedarline.storage.document;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The RocksDB options for a memory budget, and the load limits that go with them. */
final class RocksConfiguration implements AutoCloseable {
  private static final long MIB = 1 << 20;
  private static final long MIN_UNPARTITIONED_CACHE_BYTES = 512 * MIB;
  private static final int MAX_MEMTABLE_COUNT = 5;
  private static final int STALL_LEVEL0_FILE_COUNT = 48;
  private static final long STALL_PENDING_COMPACTION_BYTES = 64L << 30;

  private final Cache blockCache;
  private final BloomFilter filter = new BloomFilter(10);
  private final Options options;

  /** Gives half of {@code memoryBytes} or more to the block cache, and the rest to memtables. */
  RocksConfiguration(long memoryBytes, int backgroundThreadCount) {
    long memtableBytes = Math.clamp(memoryBytes / 2 / MAX_MEMTABLE_COUNT, MIB, 128 * MIB);
    long cacheBytes = Math.max(MIB, memoryBytes - MAX_MEMTABLE_COUNT * memtableBytes);
    blockCache = new LRUCache(cacheBytes);
    // In a small cache, whole indexes and filters would evict each other. Partitions cost a lookup.
    boolean partitioned = cacheBytes < MIN_UNPARTITIONED_CACHE_BYTES;
    BlockBasedTableConfig tables =
        new BlockBasedTableConfig()
            .setBlockCache(blockCache)
            .setBlockSize(8192)
            .setFilterPolicy(filter)
            .setCacheIndexAndFilterBlocks(true)
            .setIndexType(partitioned ? IndexType.kTwoLevelIndexSearch : IndexType.kBinarySearch)
            .setPartitionFilters(partitioned)
            .setPinL0FilterAndIndexBlocksInCache(true);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tables)
            .setWriteBufferSize(memtableBytes)
            .setMaxWriteBufferNumber(MAX_MEMTABLE_COUNT)
            .setMemtablePrefixBloomSizeRatio(0.02)
            .setMemtableWholeKeyFiltering(true)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setLevel0SlowdownWritesTrigger(STALL_LEVEL0_FILE_COUNT)
            .setLevel0StopWritesTrigger(2 * STALL_LEVEL0_FILE_COUNT)
            .setSoftPendingCompactionBytesLimit(STALL_PENDING_COMPACTION_BYTES)
            .setMaxBackgroundJobs(Math.max(2, backgroundThreadCount))
            // Smooth writeback keeps compactions from delaying the fsync of the write-ahead log.
            .setBytesPerSync(MIB)
            .setMaxLogFileSize(16 * MIB)
            .setKeepLogFileNum(3);
  }

  Options getOptions() {
    return options;
  }

  /** Returns whether {@code database} is halfway to any limit at which it would delay writes. */
  static boolean isNearStall(RocksDB database) throws RocksDBException {
    return database.getLongProperty("rocksdb.num-immutable-mem-table") >= MAX_MEMTABLE_COUNT / 2
        || Long.parseLong(database.getProperty("rocksdb.num-files-at-level0"))
            >= STALL_LEVEL0_FILE_COUNT / 2
        || database.getLongProperty("rocksdb.estimate-pending-compaction-bytes")
            >= STALL_PENDING_COMPACTION_BYTES / 2;
  }

  @Override
  public void close() {
    options.close();
    filter.close();
    blockCache.close();
  }
}
