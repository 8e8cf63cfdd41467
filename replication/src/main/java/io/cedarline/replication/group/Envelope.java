package io.cedarline.replication.group;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.RaftMessage;

/** A Raft message with its group and replica numbers. The transport supplies the nodes. */
public record Envelope(ShardId shardId, long senderNumber, long targetNumber, RaftMessage message) {
  static Envelope read(BinaryReader input) {
    return new Envelope(
        ShardId.read(input), input.readVarLong(), input.readVarLong(), RaftMessage.read(input));
  }

  void write(BinaryWriter output) {
    shardId.write(output);
    message.write(output.writeVarLong(senderNumber).writeVarLong(targetNumber));
  }
}
