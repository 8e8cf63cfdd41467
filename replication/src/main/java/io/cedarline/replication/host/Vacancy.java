package io.cedarline.replication.host;

import io.cedarline.common.codec.BinaryReader;
import io.cedarline.common.codec.BinaryWriter;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.id.ShardId;
import io.cedarline.raft.HardState;
import io.cedarline.raft.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * The identity and votes of a member that has dropped its outdated data and needs a copy.
 *
 * @param committed an entry that is committed, and covers all that the member acknowledged; the
 *     copy must include it
 */
record Vacancy(ShardId shardId, ReplicaId replicaId, HardState hardState, LogPosition committed) {
  static Vacancy read(BinaryReader input) {
    return new Vacancy(
        ShardId.read(input), ReplicaId.read(input), HardState.read(input), LogPosition.read(input));
  }

  void write(BinaryWriter output) {
    shardId.write(output);
    replicaId.write(output);
    hardState.write(output);
    committed.write(output);
  }

  Vacancy withSuspect(boolean suspect) {
    return new Vacancy(shardId, replicaId, hardState.withSuspect(suspect), committed);
  }

  /**
   * Returns the vacancies after the splits that lead to {@code target}, which is this group or a
   * descendant. The vacancy of {@code target} is the last. The member has not voted in any child.
   */
  List<Vacancy> splitTowards(ShardId target, LogPosition targetCommitted) {
    if (target.equals(shardId)) {
      return List.of(new Vacancy(shardId, replicaId, hardState, targetCommitted));
    }
    List<Vacancy> vacancies = new ArrayList<>();
    for (ShardId childId : shardId.getChildren()) {
      Vacancy child =
          new Vacancy(
              childId,
              replicaId,
              HardState.INITIAL.withSuspect(hardState.suspect()),
              LogPosition.START);
      if (childId.overlaps(target)) {
        vacancies.addAll(child.splitTowards(target, targetCommitted));
      } else {
        vacancies.addFirst(child);
      }
    }
    return vacancies;
  }
}
