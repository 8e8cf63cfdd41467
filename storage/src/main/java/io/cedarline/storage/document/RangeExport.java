package io.cedarline.storage.document;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.id.ShardId;
import io.cedarline.storage.disk.AtomicFile;
import io.cedarline.storage.disk.Disk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes an exported range, in the file {@code range} beside its data files.
 *
 * <p>Layout: shard id, optional state, optional definition, number of data files (varint).
 */
record RangeExport(
    ShardId shard, byte @Nullable [] state, byte @Nullable [] definition, int fileCount) {
  private static final int FORMAT_VERSION = 1;
  private static final Codec<RangeExport> CODEC =
      new Codec<>(RangeExport::write, RangeExport::read);

  static RangeExport describe(StoreReader reader, ShardId shard, int fileCount) {
    return new RangeExport(
        shard, reader.getShardState(shard), reader.getShardDefinition(shard), fileCount);
  }

  static RangeExport load(Disk disk, Path directory, ShardId expectedShard) {
    RangeExport export = getFile(disk, directory).read();
    if (!export.shard.equals(expectedShard)) {
      throw new IllegalArgumentException(
          "[" + directory + "] holds shard [" + export.shard + "], not [" + expectedShard + "]");
    }
    return export;
  }

  static Path getDataFile(Path directory, int fileIndex) {
    return directory.resolve(fileIndex + ".sst");
  }

  private static AtomicFile<RangeExport> getFile(Disk disk, Path directory) {
    return new AtomicFile<>(disk, directory.resolve("range"), FORMAT_VERSION, CODEC);
  }

  private static RangeExport read(BinaryReader input) {
    return new RangeExport(
        ShardId.read(input),
        input.readNullableBytes(),
        input.readNullableBytes(),
        input.readVarInt());
  }

  private void write(BinaryWriter output) {
    shard.write(output);
    output.writeNullableBytes(state).writeNullableBytes(definition).writeVarLong(fileCount);
  }

  void save(Disk disk, Path directory) {
    getFile(disk, directory).write(this);
  }

  List<Path> listDataFiles(Path directory) {
    return IntStream.range(0, fileCount).mapToObj(i -> getDataFile(directory, i)).toList();
  }

  /** Returns the batch that precedes the rows, by which a start finds them after a crash. */
  StoreBatch createOpeningBatch() {
    StoreBatch batch = new StoreBatch().deleteShardState(shard);
    return definition == null ? batch : batch.putShardDefinition(shard, definition);
  }

  /** Returns the batch that completes an ingestion. */
  StoreBatch createClosingBatch() {
    StoreBatch batch = new StoreBatch();
    if (state != null) {
      batch.putShardState(shard, state);
    }
    return batch;
  }
}
