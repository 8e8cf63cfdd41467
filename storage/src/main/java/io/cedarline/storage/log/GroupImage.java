package io.cedarline.storage.log;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import java.util.List;

/**
 * The state of a group at one instant, without its entries. Layout: the components in order.
 *
 * @param outline nothing modifies it
 * @param splits the splits that led to this group, oldest first
 * @param segmentIds in index order; each segment supplies the entries up to the start of the next
 */
record GroupImage(
    ShardId shard,
    ReplicaId replica,
    HardState hardState,
    boolean corrupt,
    LogOutline outline,
    List<Split> splits,
    List<Long> segmentIds) {
  /** The entry at {@code index} split {@code parent}. */
  record Split(ShardId parent, long index) {
    static Split read(BinaryReader input) {
      return new Split(ShardId.read(input), input.readVarLong());
    }

    void write(BinaryWriter output) {
      parent.write(output);
      output.writeVarLong(index);
    }
  }

  static GroupImage read(BinaryReader input) {
    return new GroupImage(
        ShardId.read(input),
        ReplicaId.read(input),
        HardState.read(input),
        input.readBoolean(),
        LogOutline.read(input),
        input.readList(Split::read),
        input.readList(BinaryReader::readVarLong));
  }

  void write(BinaryWriter output) {
    shard.write(output);
    replica.write(output);
    hardState.write(output);
    outline.write(output.writeBoolean(corrupt));
    output.writeList(splits, Split::write);
    output.writeList(segmentIds, (id, target) -> target.writeVarLong(id));
  }
}
