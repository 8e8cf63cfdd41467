package io.cedarline.replication;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.UUID;

/**
 * One run of a node on one data directory.
 *
 * @param diskId changes when the data directory is emptied
 * @param continuityId changes at every start that cannot prove the disk to be current
 * @param incarnationId changes at every start
 */
public record DiskIncarnation(UUID diskId, UUID continuityId, UUID incarnationId) {
  public static DiskIncarnation read(BinaryReader input) {
    return new DiskIncarnation(input.readUuid(), input.readUuid(), input.readUuid());
  }

  public void write(BinaryWriter output) {
    output.writeUuid(diskId).writeUuid(continuityId).writeUuid(incarnationId);
  }
}
