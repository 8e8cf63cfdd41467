package io.cedarline.replication.copy;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.Codec;
import io.cedarline.common.codec.Empty;
import io.cedarline.common.id.ShardId;
import io.cedarline.common.transport.Lane;
import io.cedarline.common.transport.Rpc;
import io.cedarline.raft.LogPosition;
import io.cedarline.storage.disk.Disk;
import io.cedarline.storage.disk.DiskFile;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;

/** The messages of a copy, all sent by its target, and the checksum that both sides compute. */
final class CopyProtocol {
  static final int CHUNK_BYTES = 1 << 20;

  /** {@code committed} is an entry that the sender knows to be committed; the copy includes it. */
  record BeginRequest(ShardId shardId, LogPosition committed) {}

  record ChunkRequest(long sessionId, int fileIndex, long offset) {}

  /** Starts or resumes the sender's session for a group. Empty while the export is running. */
  static final Rpc<BeginRequest, Optional<CopyManifest>> BEGIN =
      new Rpc<>(
          "replication/copy/begin",
          Lane.COPY,
          new Codec<>(
              (request, output) -> {
                request.shardId().write(output);
                request.committed().write(output);
              },
              input -> new BeginRequest(ShardId.read(input), LogPosition.read(input))),
          new Codec<>(
              (manifest, output) ->
                  output.writeNullable(manifest.orElse(null), CopyManifest::write),
              input -> Optional.ofNullable(input.readNullable(CopyManifest::read))));

  /** Returns up to {@link #CHUNK_BYTES} of one file. */
  static final Rpc<ChunkRequest, byte[]> READ =
      new Rpc<>(
          "replication/copy/read",
          Lane.COPY,
          new Codec<>(
              (request, output) ->
                  output
                      .writeLong(request.sessionId())
                      .writeVarLong(request.fileIndex())
                      .writeVarLong(request.offset()),
              input -> new ChunkRequest(input.readLong(), input.readVarInt(), input.readVarLong())),
          new Codec<>((bytes, output) -> output.writeBytes(bytes), BinaryReader::readBytes));

  /** Ends the session with the given id. */
  static final Rpc<Long, Empty> END =
      new Rpc<>(
          "replication/copy/end",
          Lane.COPY,
          new Codec<>((sessionId, output) -> output.writeLong(sessionId), BinaryReader::readLong),
          Empty.CODEC);

  private CopyProtocol() {}

  static int computeChecksum(Disk disk, Path path) {
    CRC32C checksum = new CRC32C();
    try (DiskFile file = disk.open(path)) {
      long size = file.getSize();
      for (long offset = 0; offset < size; offset += CHUNK_BYTES) {
        checksum.update(file.read(offset, (int) Math.min(CHUNK_BYTES, size - offset)));
      }
    }
    return (int) checksum.getValue();
  }
}
