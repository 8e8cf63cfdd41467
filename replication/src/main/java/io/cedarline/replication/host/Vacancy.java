package io.cedarline.replication.host;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import java.util.ArrayList;
import java.util.List;

/**
 * The identity and votes of a member that has dropped its outdated data and needs a copy.
 *
 * @param minimumIndex the lowest last index of a copy that covers all that the member acknowledged
 */
record Vacancy(ShardId shardId, ReplicaId replicaId, HardState hardState, long minimumIndex) {
  static Vacancy read(BinaryReader input) {
    return new Vacancy(
        ShardId.read(input), ReplicaId.read(input), HardState.read(input), input.readVarLong());
  }

  void write(BinaryWriter output) {
    shardId.write(output);
    replicaId.write(output);
    hardState.write(output);
    output.writeVarLong(minimumIndex);
  }

  Vacancy withSuspect(boolean suspect) {
    return new Vacancy(shardId, replicaId, hardState.withSuspect(suspect), minimumIndex);
  }

  /**
   * Returns the vacancies after the splits that lead to {@code target}, which is this group or a
   * descendant. The vacancy of {@code target} is the last. The member has not voted in any child.
   */
  List<Vacancy> splitTowards(ShardId target, long targetMinimumIndex) {
    if (target.equals(shardId)) {
      return List.of(new Vacancy(shardId, replicaId, hardState, targetMinimumIndex));
    }
    List<Vacancy> vacancies = new ArrayList<>();
    for (ShardId childId : shardId.getChildren()) {
      Vacancy child =
          new Vacancy(childId, replicaId, HardState.INITIAL.withSuspect(hardState.suspect()), 0);
      if (childId.overlaps(target)) {
        vacancies.addAll(child.splitTowards(target, targetMinimumIndex));
      } else {
        vacancies.addFirst(child);
      }
    }
    return vacancies;
  }
}
