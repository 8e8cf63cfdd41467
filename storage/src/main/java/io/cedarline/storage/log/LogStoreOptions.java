package io.cedarline.storage.log;

/**
 * The sizes of a {@link DurableLogStore}. They may change between restarts.
 *
 * @param walBytes the size of the write-ahead log, which also bounds the heap for entries that no
 *     checkpoint has written yet. A checkpoint starts after each quarter.
 * @param segmentBytes the size at which a group starts a new segment file
 * @param blockBytes the unit in which segment files are read and checksummed
 * @param tailBytes the heap, over all groups, for the newest entries that are also in segment files
 * @param reserveBytes the disk space that is held back for when the disk is otherwise full
 */
public record LogStoreOptions(
    long walBytes, long segmentBytes, int blockBytes, long tailBytes, long reserveBytes) {
  private static final long MIB = 1 << 20;
  private static final long MIN_WAL_BYTES = 8192;

  public LogStoreOptions {
    if (walBytes < MIN_WAL_BYTES || walBytes % WriteAheadLog.SECTOR_BYTES != 0) {
      throw new IllegalArgumentException(
          "walBytes is %d, but must be a multiple of %d and at least %d"
              .formatted(walBytes, WriteAheadLog.SECTOR_BYTES, MIN_WAL_BYTES));
    }
  }

  /** Returns sizes that keep the log's heap within {@code memoryBytes}, or within 9 MiB. */
  public static LogStoreOptions forMemoryBudget(long memoryBytes) {
    long walBytes = Math.clamp(memoryBytes * 8 / 9 / MIB, 8, 256) * MIB;
    long segmentBytes = Math.clamp(walBytes / 4, 8 * MIB, 32 * MIB);
    return new LogStoreOptions(walBytes, segmentBytes, 32 << 10, walBytes / 8, 2 * walBytes);
  }

  /** Returns sizes at which a few dozen small entries cause checkpoints and fill segments. */
  public static LogStoreOptions createMinimal() {
    return new LogStoreOptions(4 * MIN_WAL_BYTES, 4096, 512, 2048, 8 * MIN_WAL_BYTES);
  }
}
