package io.cedarline.raft;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ReplicaId;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of a replica, apart from its log.
 *
 * @param vote the candidate that this replica voted for in {@code term}
 * @param suspect whether the replica may have lost votes or acknowledged entries to an old disk
 */
public record HardState(long term, @Nullable ReplicaId vote, boolean suspect) {
  public static final HardState INITIAL = new HardState(0, null, false);

  /** Layout: term (varint), optional vote, suspect flag. */
  public static HardState read(BinaryReader input) {
    return new HardState(
        input.readVarLong(), input.readNullable(ReplicaId::read), input.readBoolean());
  }

  public void write(BinaryWriter output) {
    output.writeVarLong(term).writeNullable(vote, ReplicaId::write).writeBoolean(suspect);
  }

  public HardState withSuspect(boolean newSuspect) {
    return new HardState(term, vote, newSuspect);
  }
}
