package io.cedarline.replication;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.codec.CorruptDataException;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.Membership;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot of one local replica.
 *
 * @param membership the membership at {@code appliedIndex}, which is committed; null unless the
 *     replica is a follower or a leader
 * @param suspect whether the replica may have lost votes or entries to an old disk
 * @param awaitedPeers the peers whose answer a suspect replica still waits for
 * @param followers the other members, on a leader
 */
public record ReplicaStatus(
    ShardId shardId,
    ReplicaId replicaId,
    ReplicaState state,
    long term,
    @Nullable ReplicaId leader,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    @Nullable Membership membership,
    boolean suspect,
    List<ReplicaId> awaitedPeers,
    List<FollowerStatus> followers) {

  /** Returns the status of a replica that takes no part in its group. */
  public static ReplicaStatus ofInactive(ShardId shardId, ReplicaId replicaId, ReplicaState state) {
    return new ReplicaStatus(
        shardId, replicaId, state, 0, null, 0, 0, 0, null, false, List.of(), List.of());
  }

  /** Returns whether this replica has entries to apply or, if it leads, to commit. */
  public boolean hasBacklog() {
    return (state == ReplicaState.LEADER ? lastIndex : commitIndex) > appliedIndex;
  }

  /** Returns whether {@code member} is this replica, or a follower that keeps up with it. */
  public boolean isCurrent(ReplicaId member) {
    return member.equals(replicaId)
        || followers.stream()
            .anyMatch(follower -> follower.current() && follower.replicaId().equals(member));
  }

  /**
   * Returns whether this is a failed replica of {@code member}, or an earlier member of its node.
   */
  public boolean isReplaceableBy(ReplicaId member) {
    return replicaId.number() < member.number()
        || (replicaId.equals(member) && state == ReplicaState.FAILED);
  }

  public static ReplicaStatus read(BinaryReader input) {
    return new ReplicaStatus(
        ShardId.read(input),
        ReplicaId.read(input),
        readState(input),
        input.readVarLong(),
        input.readNullable(ReplicaId::read),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readNullable(Membership::read),
        input.readBoolean(),
        input.readList(ReplicaId::read),
        input.readList(FollowerStatus::read));
  }

  private static ReplicaState readState(BinaryReader input) {
    int tag = input.readByte();
    ReplicaState[] states = ReplicaState.values();
    if (tag >= states.length) {
      throw new CorruptDataException("unknown replica state " + tag);
    }
    return states[tag];
  }

  public void write(BinaryWriter output) {
    shardId.write(output);
    replicaId.write(output);
    output
        .writeByte(List.of(ReplicaState.values()).indexOf(state))
        .writeVarLong(term)
        .writeNullable(leader, ReplicaId::write)
        .writeVarLong(lastIndex)
        .writeVarLong(commitIndex)
        .writeVarLong(appliedIndex)
        .writeNullable(membership, Membership::write)
        .writeBoolean(suspect)
        .writeList(awaitedPeers, ReplicaId::write)
        .writeList(followers, FollowerStatus::write);
  }
}
