package io.cedarline.replication;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ReplicaId;

/**
 * A leader's view of another member.
 *
 * @param matchIndex the last index that the member has durably logged
 * @param current whether it answered recently, is not suspect, and keeps up with the commit index
 */
public record FollowerStatus(ReplicaId replicaId, long matchIndex, boolean current) {
  static FollowerStatus read(BinaryReader input) {
    return new FollowerStatus(ReplicaId.read(input), input.readVarLong(), input.readBoolean());
  }

  void write(BinaryWriter output) {
    replicaId.write(output);
    output.writeVarLong(matchIndex).writeBoolean(current);
  }
}
