package io.cedarline.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.raft.RaftMessage.Append;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Old disks while a voter is replaced. {@link RaftInvariants} checks safety throughout. */
class TwoVoterTest {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  private final TestGroup group = new TestGroup(1, 3, RaftConfig.DEFAULT);
  private final TestReplica leader = group.awaitLeader();
  private final TestReplica follower = group.getOthers(leader).get(0);
  private final TestReplica removed = group.getOthers(leader).get(1);

  private void changeMembership(Membership next) {
    leader.run(node -> node.proposeMembership(next));
    group.scheduler.runUntil(leader.node::canChangeMembership);
  }

  private void removeWipedVoter() {
    removed.crash();
    changeMembership(leader.log.getMembership().without(removed.id));
  }

  private void assertProgress() {
    group.scheduler.runFor(SETTLING_TIME);
    long index = group.propose(group.awaitLeader());
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(leader.node.getApplicableIndex()).isGreaterThanOrEqualTo(index);
    assertThat(follower.node.getApplicableIndex()).isGreaterThanOrEqualTo(index);
  }

  @Test
  void oldDiskDoesNotUndoThePromotionOfAThirdVoter() {
    removeWipedVoter();
    ReplicaId added = group.createReplicaId();
    changeMembership(leader.log.getMembership().withLearner(added));
    group.copyReplica(leader, added, Duration.ZERO);
    group.scheduler.runFor(SETTLING_TIME);
    DiskImage oldDisk = leader.getDisk().copy();

    follower.crash();
    leader.run(node -> node.proposeMembership(leader.log.getMembership().withVoter(added)));
    group.propose(leader);
    group.scheduler.runFor(SETTLING_TIME);
    group.replicas.get(added).crash();
    leader.restartFrom(oldDisk);
    follower.start(false);

    assertProgress();
  }

  @Test
  void uncommittedRemovalDoesNotLetAnOldDiskCompleteAnElection() {
    DiskImage oldDisk = follower.getDisk().copy();
    group.dropFilter = envelope -> envelope.involves(leader);
    leader.run(node -> node.proposeMembership(leader.log.getMembership().without(removed.id)));
    group.scheduler.runFor(SETTLING_TIME);
    long index = group.propose(group.awaitLeader());
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.invariants.getCommitIndex()).isEqualTo(index);

    removed.crash();
    follower.restartFrom(oldDisk);
    group.dropFilter = _ -> false;
    group.scheduler.runFor(SETTLING_TIME);

    assertThat(group.findLeader()).isEmpty();
    assertThat(follower.node.getAwaitedVoters()).containsExactly(removed.id);
    removed.start(false);
    assertProgress();
  }

  @Test
  void twoVotersRecoverFromAnOldDiskWithoutTheRemovedOne() {
    DiskImage oldDisk = leader.getDisk().copy();
    removeWipedVoter();
    long index = group.propose(leader);
    group.scheduler.runUntil(() -> leader.node.getCommitIndex() == index);

    leader.restartFrom(oldDisk);
    follower.restartFrom(follower.getDisk());

    assertProgress();
  }

  @Test
  void promotionOfASecondVoterIsSentOnlyOnceItIsDurable() {
    removeWipedVoter();
    changeMembership(leader.log.getMembership().without(follower.id));
    ReplicaId added = group.createReplicaId();
    changeMembership(leader.log.getMembership().withLearner(added));
    group.copyReplica(leader, added, Duration.ZERO);
    group.scheduler.runFor(SETTLING_TIME);

    leader.syncStalled = true;
    leader.run(node -> node.proposeMembership(leader.log.getMembership().withVoter(added)));
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.replicas.get(added).log.getMembership().isLearner(added)).isTrue();

    leader.syncStalled = false;
    group.scheduler.runFor(SETTLING_TIME);
    assertThat(group.invariants.getCommittedMembership().isVoter(added)).isTrue();
  }

  @Test
  void laterLeaderCompletesTheChange() {
    removed.crash();
    Membership expected = leader.log.getMembership().without(removed.id);
    group.dropFilter = envelope -> !(envelope.message() instanceof Append);
    leader.run(node -> node.proposeMembership(expected));
    group.scheduler.runFor(SETTLING_TIME);
    leader.crash();
    leader.start(false);
    group.dropFilter = _ -> false;

    assertProgress();
    assertThat(group.invariants.getCommittedMembership()).isEqualTo(expected);
  }
}
