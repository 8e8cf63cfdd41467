package io.cedarline.shard.mutation;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;

/** The {@code if_seq_no} and {@code if_primary_term} of a write. */
public record Precondition(long sequence, long primaryTerm) {
  /** The {@code _primary_term} of every document: a sequence number alone identifies a version. */
  public static final long PRIMARY_TERM = 1;

  static Precondition read(BinaryReader input) {
    return new Precondition(input.readVarLong(), input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeVarLong(sequence).writeVarLong(primaryTerm);
  }
}
