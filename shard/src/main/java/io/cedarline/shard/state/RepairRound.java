package io.cedarline.shard.state;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.HashRange;

/**
 * The logged progress of the last anti-entropy round.
 *
 * @param nextHash every key below this hash has been compared
 * @param lastRebuiltReplica the highest replica number whose rebuild marker is logged
 * @param lastComparedReplica the highest replica number that has been compared since its copy
 */
public record RepairRound(
    long round,
    long nextHash,
    long repairedCount,
    long unresolvedCount,
    long lastRebuiltReplica,
    long lastComparedReplica) {

  static final RepairRound NONE = new RepairRound(0, HashRange.HASH_COUNT, 0, 0, 0, 0);

  static RepairRound read(BinaryReader input) {
    return new RepairRound(
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong(),
        input.readVarLong());
  }

  void write(BinaryWriter output) {
    output.writeVarLong(round).writeVarLong(nextHash);
    output.writeVarLong(repairedCount).writeVarLong(unresolvedCount);
    output.writeVarLong(lastRebuiltReplica).writeVarLong(lastComparedReplica);
  }

  RepairRound start(long newRound) {
    return newRound <= round
        ? this
        : new RepairRound(newRound, 0, 0, 0, lastRebuiltReplica, lastComparedReplica);
  }

  RepairRound advance(long progressRound, long newNextHash) {
    return progressRound != round
        ? this
        : new RepairRound(
            round,
            newNextHash,
            repairedCount,
            unresolvedCount,
            lastRebuiltReplica,
            lastComparedReplica);
  }

  RepairRound addCounts(long repaired, long unresolved) {
    return new RepairRound(
        round,
        nextHash,
        repairedCount + repaired,
        unresolvedCount + unresolved,
        lastRebuiltReplica,
        lastComparedReplica);
  }

  RepairRound withoutCounts() {
    return addCounts(-repairedCount, -unresolvedCount);
  }

  RepairRound recordRebuild(long replicaNumber) {
    long highest = Math.max(lastRebuiltReplica, replicaNumber);
    return new RepairRound(
        round, nextHash, repairedCount, unresolvedCount, highest, lastComparedReplica);
  }

  RepairRound recordComparison(long replicaNumber) {
    long highest = Math.max(lastComparedReplica, replicaNumber);
    return new RepairRound(
        round, nextHash, repairedCount, unresolvedCount, lastRebuiltReplica, highest);
  }
}
