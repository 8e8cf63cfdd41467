package io.cedarline.raft;

import static io.cedarline.common.simulation.InvariantViolation.check;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.LogEntry.MembershipChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks the safety of one group against everything that any replica has reported so far. */
final class RaftInvariants {
  enum Invariant {
    ONE_LEADER_PER_TERM,
    /** A leader's log holds every entry that was committed in an earlier term. */
    LEADER_HOLDS_COMMITTED_ENTRIES,
    /** No two replicas commit different entries at one index. */
    COMMITTED_ENTRIES_AGREE,
    /** An entry commits only after a majority of the voters have made it durable. */
    COMMIT_REQUIRES_DURABLE_MAJORITY,
    APPLY_REQUIRES_LOCAL_DURABILITY,
    /** A read index covers every entry that was committed before the read started. */
    READS_ARE_LINEARIZABLE,
    /** After the faults end, every member applies a new entry, confirms a read and is trusted. */
    PROGRESS_AFTER_HEALING
  }

  private record Commit(LogEntry entry, long commitTerm) {}

  private final Map<Long, ReplicaId> leaderByTerm = new HashMap<>();
  private final Map<LogPosition, Set<ReplicaId>> durableReplicas = new HashMap<>();
  private final List<Commit> commits = new ArrayList<>();
  private Membership committedMembership;

  RaftInvariants(Membership initialMembership) {
    committedMembership = initialMembership;
  }

  long getCommitIndex() {
    return commits.size();
  }

  Membership getCommittedMembership() {
    return committedMembership;
  }

  void recordDurable(ReplicaId replica, LogEntry entry) {
    durableReplicas
        .computeIfAbsent(new LogPosition(entry.term(), entry.index()), _ -> new HashSet<>())
        .add(replica);
  }

  void checkLeader(ReplicaId leader, long term, DiskImage log) {
    ReplicaId earlier = leaderByTerm.putIfAbsent(term, leader);
    if (earlier != null) {
      check(
          earlier.equals(leader),
          Invariant.ONE_LEADER_PER_TERM,
          "{} and {} lead term {}",
          earlier,
          leader,
          term);
      return;
    }
    for (Commit commit : commits) {
      LogEntry entry = commit.entry();
      check(
          commit.commitTerm() > term || log.contains(entry.term(), entry.index()),
          Invariant.LEADER_HOLDS_COMMITTED_ENTRIES,
          "{} leads term {} without {}",
          leader,
          term,
          entry);
    }
  }

  void checkCommit(ReplicaId replica, long term, LogEntry entry, Membership membership) {
    if (entry.index() <= commits.size()) {
      LogEntry expected = commits.get((int) entry.index() - 1).entry();
      check(
          expected.equals(entry),
          Invariant.COMMITTED_ENTRIES_AGREE,
          "{} commits {}, expected {}",
          replica,
          entry,
          expected);
      return;
    }
    Set<ReplicaId> holders =
        durableReplicas.getOrDefault(new LogPosition(entry.term(), entry.index()), Set.of());
    check(
        membership.voters().stream().filter(holders::contains).count()
            > membership.voters().size() / 2,
        Invariant.COMMIT_REQUIRES_DURABLE_MAJORITY,
        "{} commits {}, which is durable only on {} of {}",
        replica,
        entry,
        holders,
        membership);
    commits.add(new Commit(entry, term));
    if (entry.payload() instanceof MembershipChange change) {
      committedMembership = change.membership();
    }
  }
}
