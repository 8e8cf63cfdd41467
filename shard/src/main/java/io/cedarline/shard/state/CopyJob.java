package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.shard.event.Origin;

/**
 * The {@code copy} events that a split or rollover still owes to consumers that opted in.
 *
 * @param id the sequence number after the operation's marker
 * @param nextHash the copies of all documents below this hash are logged
 */
public record CopyJob(long id, Origin origin, long nextHash) {
  static CopyJob read(BinaryReader input) {
    return new CopyJob(input.readVarLong(), Origin.fromCode(input.readByte()), input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeVarLong(id).writeByte(origin.getCode()).writeVarLong(nextHash);
  }

  CopyJob advance(long jobId, long newNextHash) {
    return jobId == id ? new CopyJob(id, origin, newNextHash) : this;
  }
}
