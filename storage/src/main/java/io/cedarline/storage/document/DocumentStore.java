package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import java.nio.file.Path;

/**
 * The tables of one replica, with its state record and its definition record. Thread-safe, but one
 * thread at a time may write.
 *
 * <p>The store has no log of its own. After a crash it holds a prefix of its batches and partition
 * changes, which includes all that preceded the last {@link #flush}. I/O failures are thrown as
 * {@link java.io.UncheckedIOException}.
 */
public interface DocumentStore extends StoreReader, AutoCloseable {
  /**
   * Applies {@code batch} atomically, without waiting for the disk.
   *
   * @throws io.cedarline.storage.disk.DiskFullException if a flush has just found the disk full.
   *     The batch has no effect, and {@link #isOverloaded} becomes true until there is space.
   * @throws io.cedarline.common.codec.CorruptDataException if a compaction has read a damaged block
   */
  void write(StoreBatch batch);

  StoreSnapshot openSnapshot();

  /** Blocks until all earlier batches are durable. */
  void flush();

  /**
   * Returns whether flushes or compactions lag so far that writers should pause, well before {@link
   * #write} would block. It is cheap, and becomes false again without further writes.
   */
  boolean isOverloaded();

  /** Returns whether an I/O error has made this instance refuse all further writes. */
  default boolean needsReopening() {
    return false;
  }

  /**
   * Seals the newest partition of the outcome table {@code table} with the label {@code ageMillis},
   * and starts another for later writes. Reads see all partitions as one table.
   */
  void sealPartition(Table table, long ageMillis);

  /**
   * Deletes the oldest sealed partition of {@code table} in constant time. A later {@link #flush}
   * deletes its files, once no snapshot includes it.
   */
  void dropOldestPartition(Table table);

  /** Deletes the rows outside the range of {@code shard}. No snapshot may be open. Blocks. */
  void deleteRowsOutside(ShardId shard);

  /**
   * Flushes, and then durably creates {@code directory} as a store with the same content, by hard
   * links. Its parent must exist. Blocks.
   */
  void exportTo(Path directory);

  /** Reads every file, and throws {@code CorruptDataException} if one is damaged. Blocks. */
  void verifyChecksums();

  /**
   * Closes the store. Batches since the last flush may be lost. Open snapshots stay readable, even
   * if the directory is deleted, and it cannot be opened again until they are closed.
   */
  @Override
  void close();
}
