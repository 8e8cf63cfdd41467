package io.cedarline.raft;

import io.cedarline.common.id.ReplicaId;
import io.cedarline.common.simulation.InvariantViolation;
import io.cedarline.common.simulation.NetworkConditions;
import io.cedarline.raft.RaftInvariants.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One random run of a group. The seed chooses the group's size, its limits, and which faults occur
 * how often. At most one replica at a time has an old or destroyed disk, and only in groups that
 * keep at least two voters; the rules for suspects cover no more.
 */
final class RaftSimulation {
  private static final Duration FAULT_PHASE = Duration.ofSeconds(20);
  private static final Duration HEALING_TIMEOUT = Duration.ofSeconds(15);
  private static final int MAX_MEMBER_COUNT = 6;

  private final TestGroup group;
  private final RandomGenerator random;
  private final int minVoterCount;
  private final int maxMemberCount;
  private final Map<ReplicaId, List<DiskImage>> diskBackups = new TreeMap<>();
  private final Set<ReplicaId> destroyed = new TreeSet<>();
  private TestReplica rolledBack;
  private boolean healing;

  /** Returns a run whose group has one to six voters, and keeps three if it starts with three. */
  static RaftSimulation create(long seed) {
    RandomGenerator setup = new SplittableRandom(~seed);
    int voterCount = List.of(1, 2, 3, 3, 3, 3, 4, 5, 5).get(setup.nextInt(9));
    return new RaftSimulation(seed, setup, voterCount, voterCount < 3 ? 1 : 3, MAX_MEMBER_COUNT);
  }

  /** Returns a run whose group often changes between two and three voters, and loses disks. */
  static RaftSimulation createWithTwoVoters(long seed) {
    RandomGenerator setup = new SplittableRandom(~seed);
    return new RaftSimulation(seed, setup, setup.nextInt(2, 4), 2, setup.nextInt(3, 5));
  }

  private RaftSimulation(
      long seed, RandomGenerator setup, int voterCount, int minVoterCount, int maxMemberCount) {
    this.minVoterCount = minVoterCount;
    this.maxMemberCount = maxMemberCount;
    RaftConfig config =
        new RaftConfig(
            setup.nextBoolean() ? 6 : 2,
            setup.nextBoolean() ? 10 : 7,
            1 << setup.nextInt(4, 10),
            1 << setup.nextInt(6, 14));
    group = new TestGroup(seed, voterCount, config);
    random = group.random;
  }

  /** Runs the simulation and returns its trace hash. */
  long run() {
    group.cacheMissProbability = random.nextDouble(0.2);
    repeat(Duration.ofMillis(random.nextInt(20, 400)), this::propose);
    repeat(Duration.ofMillis(100), () -> pickReplica().requestRead());
    repeat(Duration.ofMillis(200), this::copyToLaggingMembers);
    repeat(Duration.ofMillis(600), this::backUpDisk);
    repeat(Duration.ofMillis(random.nextInt(50, 500)), this::restartReplica);
    List<Runnable> faults =
        List.of(
            this::changeNetworkConditions,
            this::partition,
            this::isolateLeader,
            () -> pickReplica().crash(),
            () -> group.findLeader().ifPresent(TestReplica::crash),
            this::crashAll,
            this::changeDiskSpeed,
            this::suspendTicks,
            this::rollBackDisk,
            this::destroyDisk,
            this::changeMembership,
            this::trimLog,
            this::fetchCommittedEntries,
            () -> pickReplica().run(node -> node.transferLeadership(pickReplica().id)),
            () -> pickReplica().run(RaftNode::campaign));
    for (Runnable fault : faults) {
      if (random.nextInt(3) > 0) {
        repeat(Duration.ofMillis(200L << random.nextInt(6)), fault);
      }
    }
    group.scheduler.runFor(FAULT_PHASE);
    heal();
    return group.scheduler.getTraceHash();
  }

  private void repeat(Duration maxInterval, Runnable action) {
    group.scheduler.schedule(
        group.drawDelay(maxInterval),
        () -> {
          if (!healing) {
            action.run();
            repeat(maxInterval, action);
          }
        });
  }

  private <T> T pick(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private TestReplica pickReplica() {
    return pick(List.copyOf(group.replicas.values()));
  }

  private List<TestReplica> getLeaders() {
    return group.replicas.values().stream().filter(TestReplica::isLeader).toList();
  }

  private void propose() {
    for (TestReplica leader : getLeaders()) {
      for (int count = random.nextInt(1, 4); count > 0 && leader.node.canPropose(); count--) {
        group.propose(leader);
      }
    }
  }

  private void copyToLaggingMembers() {
    for (TestReplica leader : getLeaders()) {
      for (FollowerStatus follower : leader.node.getFollowerStatuses()) {
        if (follower.needsCopy() || !group.replicas.containsKey(follower.replica())) {
          group.copyReplica(leader, follower.replica(), group.drawDelay(Duration.ofMillis(500)));
        }
      }
    }
  }

  private void restartReplica() {
    TestReplica replica = pickReplica();
    if (!replica.isRunning() && !destroyed.contains(replica.id)) {
      replica.start(random.nextInt(5) == 0);
    }
  }

  private void crashAll() {
    if (random.nextInt(4) == 0) {
      group.replicas.values().forEach(TestReplica::crash);
    }
  }

  private void changeNetworkConditions() {
    group.conditions =
        new NetworkConditions(
            Duration.ofMillis(1L << random.nextInt(6)),
            random.nextBoolean() ? 0 : random.nextDouble(0.3),
            random.nextDouble(0.2),
            random.nextDouble(0.3),
            Duration.ofMillis(50L << random.nextInt(7)));
  }

  private void partition() {
    Set<ReplicaId> side = new TreeSet<>();
    group.replicas.keySet().stream().filter(_ -> random.nextBoolean()).forEach(side::add);
    ReplicaId bridge = pickReplica().id;
    group.dropFilter =
        switch (random.nextInt(5)) {
          case 0 ->
              envelope -> side.contains(envelope.sender()) && !side.contains(envelope.target());
          case 1 ->
              envelope -> side.contains(envelope.sender()) != side.contains(envelope.target());
          case 2 ->
              envelope -> !envelope.sender().equals(bridge) && !envelope.target().equals(bridge);
          default -> _ -> false;
        };
  }

  private void isolateLeader() {
    group
        .findLeader()
        .ifPresent(leader -> group.dropFilter = envelope -> envelope.involves(leader));
  }

  private void changeDiskSpeed() {
    TestReplica replica = pickReplica();
    replica.maxSyncDelay = Duration.ofMillis(1L << random.nextInt(10));
    replica.syncStalled = random.nextInt(8) == 0;
  }

  /** A replica without ticks keeps its role, like a process whose clock stands still. */
  private void suspendTicks() {
    TestReplica replica = pickReplica();
    replica.ticksSuspended = true;
    group.scheduler.schedule(
        group.drawDelay(Duration.ofSeconds(3)), () -> replica.ticksSuspended = false);
  }

  private void backUpDisk() {
    TestReplica replica = pickReplica();
    diskBackups.computeIfAbsent(replica.id, _ -> new ArrayList<>()).add(replica.getDisk().copy());
  }

  private boolean hasDestroyedMember() {
    Membership membership = group.invariants.getCommittedMembership();
    return destroyed.stream()
        .anyMatch(
            member -> membership.contains(member) || membership.previousVoters().contains(member));
  }

  private boolean canLoseDisk() {
    boolean hasOldDisk = rolledBack != null && rolledBack.getDisk().hardState.suspect();
    return minVoterCount >= 2 && !hasOldDisk && !hasDestroyedMember();
  }

  private void rollBackDisk() {
    TestReplica replica = pickReplica();
    List<DiskImage> backups = diskBackups.get(replica.id);
    if (canLoseDisk() && backups != null && !destroyed.contains(replica.id)) {
      rolledBack = replica;
      replica.restartFrom(random.nextBoolean() ? backups.getLast() : pick(backups));
    }
  }

  /** The replica never returns; a membership change adds a learner with a new identity. */
  private void destroyDisk() {
    if (canLoseDisk()) {
      TestReplica replica = pickReplica();
      if (!isOneOfTwoVoters(replica.id)) {
        replica.crash();
        destroyed.add(replica.id);
        rolledBack = null;
      }
    }
  }

  /** Two voters have no minority to lose. Any log's membership may yet take effect. */
  private boolean isOneOfTwoVoters(ReplicaId member) {
    return group.replicas.values().stream()
        .flatMap(
            replica -> Stream.of(replica.log.getMembership(), replica.getDisk().getMembership()))
        .flatMap(membership -> membership.getVoterSets().stream())
        .anyMatch(voters -> voters.size() == 2 && voters.contains(member));
  }

  private void changeMembership() {
    for (TestReplica leader : getLeaders()) {
      Membership current = leader.log.getMembership();
      ReplicaId member = pick(current.getMembers());
      Membership next;
      if (current.isLearner(member)
          && group.replicas.containsKey(member)
          && random.nextInt(4) > 0) {
        next = destroyed.contains(member) ? current.without(member) : current.withVoter(member);
      } else if (random.nextBoolean() && current.getMembers().size() < maxMemberCount) {
        next = current.withLearner(group.createReplicaId());
      } else if (!member.equals(leader.id)
          && (current.isLearner(member) || current.voters().size() > minVoterCount)) {
        next = current.without(member);
      } else {
        continue;
      }
      boolean lacksMajority =
          next.voters().size() == 2 && next.voters().stream().anyMatch(destroyed::contains);
      if (leader.node.canChangeMembership() && !lacksMajority) {
        leader.run(node -> node.proposeMembership(next));
      }
    }
  }

  private void trimLog() {
    TestReplica replica = pickReplica();
    replica.run(node -> replica.log.trim(node.getApplicableIndex() - random.nextInt(5)));
  }

  /** What a replica does when it has missed the commit of a split. */
  private void fetchCommittedEntries() {
    TestReplica source = pickReplica();
    TestReplica target = pickReplica();
    if (!source.isRunning() || !target.isRunning()) {
      return;
    }
    long fromIndex = target.node.getCommitIndex() + 1;
    long toIndex = source.node.getApplicableIndex();
    if (fromIndex >= source.log.getFirstIndex() && fromIndex <= toIndex) {
      target.run(
          node -> {
            if (!node.commitIfPresent(new LogPosition(source.log.getTerm(toIndex), toIndex))) {
              node.appendCommitted(source.log.visible.getEntries(fromIndex, toIndex));
            }
          });
    }
  }

  private void heal() {
    healing = true;
    group.conditions = NetworkConditions.RELIABLE;
    group.dropFilter = _ -> false;
    for (TestReplica replica : group.replicas.values()) {
      replica.maxSyncDelay = Duration.ofMillis(2);
      replica.syncStalled = false;
      if (!replica.isRunning() && !destroyed.contains(replica.id)) {
        replica.start(false);
      }
      replica.requestRead();
    }
    long oldCommitIndex = group.invariants.getCommitIndex();
    boolean hasRecovered = runUntilRecovered(oldCommitIndex);
    if (!hasRecovered && isStalledOnDestroyedVoter()) {
      // No remaining disk is old, because only one replica at a time loses data.
      group.replicas.values().forEach(replica -> replica.run(RaftNode::trustDisk));
      hasRecovered = runUntilRecovered(oldCommitIndex);
    }
    InvariantViolation.check(
        hasRecovered, Invariant.PROGRESS_AFTER_HEALING, "{}", group.replicas.values());
  }

  /** With at most four voters, a suspect needs all its peers, so it waits for a destroyed one. */
  private boolean isStalledOnDestroyedVoter() {
    List<TestReplica> running =
        group.replicas.values().stream().filter(TestReplica::isRunning).toList();
    Membership latest =
        running.stream()
            .map(replica -> replica.log)
            .max(
                Comparator.<MemoryLog>comparingLong(log -> log.getTerm(log.getLastIndex()))
                    .thenComparingLong(MemoryLog::getLastIndex))
            .orElseThrow()
            .getMembership();
    return latest.voters().size() <= 4
        && destroyed.stream().anyMatch(latest.getElectorate()::contains)
        && running.stream()
            .anyMatch(replica -> replica.node.isSuspect() && latest.isVoter(replica.id));
  }

  private boolean runUntilRecovered(long oldCommitIndex) {
    Duration step = Duration.ofMillis(250);
    for (long i = 0; i < HEALING_TIMEOUT.dividedBy(step) && !hasRecovered(oldCommitIndex); i++) {
      propose();
      copyToLaggingMembers();
      group.scheduler.runFor(step);
    }
    return hasRecovered(oldCommitIndex);
  }

  private boolean hasRecovered(long oldCommitIndex) {
    return group.invariants.getCommittedMembership().getMembers().stream()
        .filter(member -> !destroyed.contains(member))
        .map(group.replicas::get)
        .allMatch(
            replica ->
                replica != null
                    && replica.node.getApplicableIndex() > oldCommitIndex
                    && !replica.node.isSuspect()
                    && !replica.hasPendingReads());
  }
}
