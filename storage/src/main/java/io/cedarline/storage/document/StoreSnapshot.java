package io.cedarline.storage.document;

import io.cedarline.common.id.ShardId;
import java.nio.file.Path;

/** The content of the store at one instant. Thread-safe; closing twice has no effect. */
public interface StoreSnapshot extends StoreReader, AutoCloseable {
  /**
   * Writes the range of {@code shard} in all tables, and its state and definition records, as files
   * directly in {@code directory}, which is created if needed. Blocks.
   */
  void exportRange(ShardId shard, Path directory);

  @Override
  void close();
}
