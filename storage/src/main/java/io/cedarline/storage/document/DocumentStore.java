package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import java.nio.file.Path;

/**
 * The tables of all shards on a node, and a state record and a definition record per shard.
 * Thread-safe.
 *
 * <p>The store has no log of its own. After a crash it holds a prefix of its batches, which
 * includes all that were written before the last {@link #flush}. I/O failures are thrown as {@link
 * java.io.UncheckedIOException}.
 */
public interface DocumentStore extends StoreReader, AutoCloseable {
  /**
   * Applies {@code batch} atomically, without waiting for the disk.
   *
   * @throws io.cedarline.storage.disk.DiskFullException if a flush has just found the disk full.
   *     The batch has no effect, and {@link #isOverloaded} becomes true until there is space.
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

  /**
   * Deletes the range of {@code shard} in all tables, and the two records of exactly that shard, in
   * one batch. Blocks until the deletion is durable. Open snapshots are unaffected.
   */
  void deleteRange(ShardId shard);

  /**
   * Replaces the range and records of {@code shard} with the output of {@link
   * StoreSnapshot#exportRange}, and blocks until that is durable. {@code directory} is unchanged,
   * so the call can be repeated. A crash leaves the old content, the new content, or a definition
   * record without a state record.
   */
  void ingestRange(ShardId shard, Path directory);

  /** Closes the store and its snapshots. Batches since the last flush may be lost. */
  @Override
  void close();
}
