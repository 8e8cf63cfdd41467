package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One run of a log store, from opening to the end of its process.
 *
 * @param continuityId the id of the latest run that did not find the disk to be current
 * @param number counts the runs on this disk, and makes their segment ids distinct
 * @param id random, so that the frames and restart markers of other runs never match
 * @param predecessorId the id in the restart marker, if that showed the disk to be current. The
 *     marker still holds it after a crash between this run's first manifest and first marker.
 */
record Incarnation(
    UUID diskId, UUID continuityId, long number, UUID id, @Nullable UUID predecessorId) {
  static Incarnation read(BinaryReader input) {
    return new Incarnation(
        input.readUuid(),
        input.readUuid(),
        input.readVarLong(),
        input.readUuid(),
        input.readNullable(BinaryReader::readUuid));
  }

  void write(BinaryWriter output) {
    output.writeUuid(diskId).writeUuid(continuityId).writeVarLong(number).writeUuid(id);
    output.writeNullable(predecessorId, (value, target) -> target.writeUuid(value));
  }
}
