package io.cedarline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.NodeId;
import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.Append;
import io.cedarline.raft.RaftMessage.VoteRequest;
import io.cedarline.raft.RaftMessage.VoteResponse;
import io.cedarline.raft.TestGroup.Envelope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted scenarios with old disks. {@link RaftInvariants} checks safety throughout. */
class SuspectReplicaTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  private final TestGroup group = new TestGroup(1, 3, RaftConfig.DEFAULT);
  private final TestReplica leader = group.awaitLeader();
  private final TestReplica first = group.getOthers(leader).get(0);
  private final TestReplica second = group.getOthers(leader).get(1);

  /** Commits an entry on the leader and {@code first} only, then rolls {@code first} back. */
  private long commitAndRollBack() {
    DiskImage oldDisk = first.getDisk().copy();
    second.crash();
    long index = group.propose(leader);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(leader.node.getCommitIndex()).isEqualTo(index);
    first.restartFrom(oldDisk);
    second.start(false);
    return index;
  }

  @Test
  void oldDiskWaitsForTheOnlyHolderOfCommittedEntry() {
    long index = commitAndRollBack();
    leader.crash();
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isEmpty();
    assertThat(first.node.getRole()).isEqualTo(RoleType.RECOVERING);
    assertThat(first.node.getAwaitedVoters()).containsExactly(leader.id);
    leader.start(false);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(first.node.isSuspect()).isFalse();
    assertThat(first.node.getApplicableIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void suspectVoteDoesNotCompleteMajority() {
    commitAndRollBack();
    group.dropFilter = envelope -> envelope.message() instanceof Append;
    group.scheduler.runUntil(() -> first.node.getRole() != RoleType.RECOVERING);
    leader.crash();
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isEmpty();
    assertThat(second.node.getAwaitedVoters()).containsExactly(leader.id);
  }

  @Test
  void recoveryWithAllPeersKeepsTheLeader() {
    long term = leader.node.getTerm();
    long index = commitAndRollBack();
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(first.getDisk().hardState).isEqualTo(new HardState(term, first.id, false));
    assertThat(first.node.getApplicableIndex()).isEqualTo(index);
    assertThat(leader.isLeader()).isTrue();
  }

  private TestReplica addSearchReplica() {
    ReplicaId id = group.createReplicaId();
    leader.run(node -> node.proposeMembership(leader.log.getMembership().withSearchReplica(id)));
    group.scheduler.runFor(SETTLING_TIME);
    group.copyReplica(leader, id, Duration.ZERO);
    group.scheduler.runFor(SETTLING_TIME);
    return group.replicas.get(id);
  }

  private void assertRebootKeepsTheLeader(TestReplica replica) {
    long term = leader.node.getTerm();
    replica.crash();
    replica.start(true);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(replica.node.isSuspect()).isFalse();
    assertThat(leader.node.getTerm()).isEqualTo(term);
  }

  @Test
  void recoveryOfASearchReplicaWithoutOneVoterKeepsTheLeader() {
    TestReplica searchReplica = addSearchReplica();
    second.crash();
    assertRebootKeepsTheLeader(searchReplica);
  }

  @Test
  void recoveryOfAVoterWithoutASearchReplicaKeepsTheLeader() {
    addSearchReplica().crash();
    assertRebootKeepsTheLeader(first);
  }

  @Test
  void powerLossOfAllReplicasNeedsAllOfThemBack() {
    group.replicas.values().forEach(TestReplica::crash);
    first.start(true);
    second.start(true);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isEmpty();
    leader.start(true);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isPresent();
    assertThat(group.replicas.values()).noneMatch(replica -> replica.getDisk().hardState.suspect());
  }

  @Test
  void recoveryStopsWaitingForRemovedVoter() {
    group.dropFilter = envelope -> envelope.involves(first) && envelope.involves(second);
    first.restartFrom(first.getDisk());
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(first.node.getAwaitedVoters()).containsExactly(second.id);
    ReplicaId added = group.createReplicaId();
    Membership initial = leader.log.getMembership();
    group.copyReplica(leader, added, Duration.ZERO);
    for (Membership next :
        List.of(
            initial.withLearner(added),
            initial.withVoter(added),
            initial.withVoter(added).without(second.id))) {
      leader.run(node -> node.proposeMembership(next));
      group.scheduler.runUntil(leader.node::canChangeMembership);
    }
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(first.node.isSuspect()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void formerSoleVoterDoesNotElectItselfAfterRecovery(int voterCount) {
    TestGroup grown = new TestGroup(1, 1, RaftConfig.DEFAULT);
    TestReplica original = grown.awaitLeader();
    grown.scheduler.runFor(SETTLING_TIME);
    DiskImage oldDisk = original.getDisk().copy();
    for (int count = 1; count < voterCount; count++) {
      ReplicaId added = grown.createReplicaId();
      original.run(node -> node.proposeMembership(original.log.getMembership().withLearner(added)));
      grown.copyReplica(original, added, Duration.ZERO);
      grown.scheduler.runFor(SETTLING_TIME);
      original.run(node -> node.proposeMembership(original.log.getMembership().withVoter(added)));
      grown.scheduler.runFor(SETTLING_TIME);
    }
    long index = grown.propose(original);
    grown.scheduler.runFor(SETTLING_TIME);
    grown.dropFilter =
        envelope -> envelope.involves(original) && envelope.message() instanceof Append;

    original.restartFrom(oldDisk);
    original.node.setMembershipUnconfirmed(true);
    grown.scheduler.runFor(SETTLING_TIME);

    assertThat(original.isLeader()).isFalse();
    grown.dropFilter = _ -> false;
    grown.scheduler.runFor(SETTLING_TIME);
    assertThat(original.node.isSuspect()).isFalse();
    assertThat(original.node.getApplicableIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void operatorOverrideEndsTheWait() {
    leader.crash();
    first.crash();
    first.start(true);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isEmpty();
    first.run(RaftNode::trustDisk);
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.findLeader()).isPresent();
  }

  /** The suspect's forgotten vote is still in transit to a candidate that it does not ask. */
  @Test
  void forgottenVoteCannotElectSecondLeaderAmongFiveVoters() {
    TestGroup five = new TestGroup(1, 5, RaftConfig.DEFAULT);
    TestReplica oldLeader = five.awaitLeader();
    TestReplica candidate = five.getOthers(oldLeader).get(0);
    TestReplica suspect = five.getOthers(oldLeader).get(1);
    TestReplica lateVoter = five.getOthers(oldLeader).get(2);
    DiskImage oldDisk = suspect.getDisk().copy();
    List<Envelope> held = new ArrayList<>();
    five.dropFilter =
        envelope -> {
          if (envelope.message() instanceof VoteRequest && !envelope.target().equals(suspect.id)) {
            held.add(envelope);
            return true;
          }
          return envelope.message() instanceof Append && envelope.involves(candidate);
        };
    oldLeader.run(node -> node.transferLeadership(candidate.id));
    five.scheduler.runFor(Duration.ofMillis(20));
    long contestedTerm = candidate.node.getTerm();
    assertThat(suspect.getDisk().hardState.vote()).isEqualTo(candidate.id);
    assertThat(oldLeader.node.getTerm()).isEqualTo(contestedTerm - 1);

    candidate.ticksSuspended = true;
    five.dropFilter = envelope -> envelope.involves(candidate);
    suspect.restartFrom(oldDisk);
    five.scheduler.runUntil(() -> suspect.node.getRole() != RoleType.RECOVERING);
    assertThat(suspect.node.getHardState())
        .isEqualTo(new HardState(contestedTerm, suspect.id, true));

    five.dropFilter =
        envelope ->
            !(envelope.message() instanceof VoteResponse)
                && (envelope.involves(candidate) || envelope.involves(lateVoter));
    held.stream().filter(envelope -> envelope.involves(lateVoter)).forEach(five::deliver);
    five.scheduler.runFor(SETTLING_TIME);
    assertThat(candidate.isLeader()).isTrue();
    assertThat(five.invariants.getCommitIndex()).isEqualTo(1);
  }

  /** Two of the four can commit under a membership of three that the candidate does not know. */
  @Test
  void fourVotersNeedAllVotesIfTooFewAreNonSuspect() {
    List<ReplicaId> voters =
        LongStream.range(0, 4)
            .mapToObj(number -> new ReplicaId(new NodeId("node"), number))
            .toList();
    Membership membership = Membership.ofVoters(voters);
    assertThat(
            QuorumRules.isElectionWon(
                membership,
                Map.of(voters.get(0), false, voters.get(1), false, voters.get(2), true)))
        .isFalse();
    assertThat(
            QuorumRules.isElectionWon(
                membership,
                Map.of(
                    voters.get(0),
                    true,
                    voters.get(1),
                    true,
                    voters.get(2),
                    true,
                    voters.get(3),
                    true)))
        .isTrue();
  }
}
